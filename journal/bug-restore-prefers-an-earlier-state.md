# A restore preferred an earlier state to a later one

Found by an independent tester (a model) of the archive, after the change in bug-restore-is-a-union.md. The first three cases were regressions of that change.

| Case | How it showed | Cause |
|---|---|---|
| `archive-retired-cluster-overrides-successor` | A removed import's 20 packets in place of 100 held ones. | A cluster that had ever run beside its source counted as a test for ever. |
| `archive-failed-backup-read-restores-replaced-capture` | The same, after 3 s of status 503. | A restoration only added, so the latest backup could not replace what an earlier one had given. |
| `archive-upgrade-evicts-live-time-early` | Time was `unavailable` beside 12 local copies, which were then deleted. | One flag meant both "this backup may replace owners" and "the collectors may have the segments". |
| `archive-recovery-rejects-reimported-epoch` | 0 of 100 held packets. | A removal rejected its epoch, even in a backup that was written after that removal. |
| `archive-recovery-skips-throttled-backup` | 0 of 1 holds. | A skipped backup of the cluster itself was forgotten, and rotated out. |
| `archive-paused-leader-writes-stale-backup` | 1 of 2 holds. | The state was read before the listing, but named after it. |
| `archive-restore-forgets-running-agents` | A spooling agent was `finished`, and its time `not_captured`. | A backup had no open spans. |

## The fix

- **Which cluster ran last.** The marker `outlived` now names the backup that its writer has seen. A restored cluster with a backup that its source never saw, and that is later than the source's own, has outlasted it and has precedence.
  The retired source still adds what it alone has. `Ancestry.HoldIDs` distinguishes a hold that the successor has released from one that it never had.
- **Replacement.** `State.AddRevised` lists the time for which a backup has a removal, a preference or a repeated import that the catalog lacks, and the restoration clears that time before it merges. For the cluster's own backup, the log index of
  each decision says which side is later. A predecessor's backup replaces only if it is current among all, and only what this cluster has not decided, held or imported since.
- **Nothing unreadable is forgotten.** `Ancestry.Skipped` keeps the cluster's own backups from rotation until one is read. `Ancestry.Unscanned` does the same for the periods of a scan, which had the same mistake.
- `Restoration.MayBeStored` is set for a scan of the cluster's own objects. The listing precedes the state. A live epoch is restored as an open span from the time of the restore.

A lead of the same tester was confirmed by `TestUnreachableNewArchiveLocksOutNoUserOfARunningCluster`: a running cluster with credentials that got an unreachable `--archive` refused every user without a time limit.
The refusal protects only a cluster that has never served a user, so one with a client's change in its catalog now waits 10 s, like a recovered one.

## Options

These were decided by counterexample, not by measurement.

- *Longer retries before an earlier backup is used.* Any limit has a longer outage, and without one a store that answers 500 for a corrupt object blocks the restore.
- *A three-way merge with the common ancestor*, as the tester proposed. A test cluster that tries `epoch remove` would then remove production's capture from every later restore.
- *A heartbeat of each cluster.* An idle test cluster that merely is still up when production is lost would win. With the marker it wins only after another change.
- *The catalog's index in the backup.* Each command would change the checksum, and rotate the backups. Removals already had an index, and preferences got one.

Wrong guess: that a removal concerns only its own epoch. The generated histories (seeds 3 and 8) preferred a clone and then removed it, after which the rejected capture returned. A removal now also rejects the forks of its epoch.
Seed 318 failed because the model preferred a rival without the `Rewrite` that archives it; the model now commits that, as the product does.

## Tests

`catalog/revision_test.go` generates imports, removals, preferences, holds and releases on 1,000 seeds, and compares the served epochs after a late backup, a recovery from either side, a skipped backup, a migration and a test.
The earlier generated test had one epoch and no removal. `archive/revision_test.go` has six tests on clusters, which all fail on the earlier code.

`TestOnlyASuccessorReplacesTheEpochsAndHoldsOfItsSource` expected the first bug: its "running" source had stopped before the other cluster's last backup. That input is now the row "retired", and the source of "running" writes last.

## Cost

New fields in the backups and the catalog, all under protocol 6. While two clusters run on one archive, the earlier replaces its marker after each backup of the other. A late takeover reads the latest backup of every source again.
Nothing changes for uploads or queries, and no time was measured. After a restore, answers about the present are partial until each agent has connected, as they are without a restore.

## What remains

A test cluster that writes a backup after its original is lost has the same backups as a migration, so its removals count. A successor that has written no backup since its source last ran counts as a test.
A hold that only a late or a recovered backup has released stays. A skipped backup is remembered only by its own cluster. Time of an open span that an agent has sent again before a late takeover is evicted at once.
