# A restore discarded archived time, or changed answers

Found by independent testers (models) of the operator's tools.

| Case | How it showed | Cause |
|---|---|---|
| `operator-delayed-restore-expires-archive` | Held time was `expired` after a restore during an outage of S3: 0 of 148 packets. | The new cluster's own expiry excluded the backup's time. |
| `operator-second-cluster-expires-held-time` | 0 of 162 traces. | The latest backup won, and it was a test cluster's. |
| `operator-recovery-discards-archived-time` | `not_captured` with intact objects. | A recovered cluster never read a backup, and overwrote its own. |
| `operator-restore-exceeds-command-size` | No restore above 16 MiB. | One command took all backups. |
| `operator-restore-applies-replaced-model` | `complete` under a replaced model. | Models were prepended in the order of the backups. |
| `operator-restore-hides-unarchived-past` | A lock's holder vanished from a `complete` answer. | A backup omitted unarchived time, which became `not_captured`. |
| `operations-restore-drops-import-in-agent-downtime` | A held import was `unavailable`. | A returning agent claims its epoch from the start, and that claim excluded every other epoch. |
| `operations-restore-before-mount-takes-over-nothing` | No time, model or hold. | The attachment happened once. |
| `operations-lost-import-cannot-be-repeated-after-restore` | A repeated import exited 2. | The same claim took the lost time, which only an import could fill. |
| known issue *audit* | Revoked certificates worked again, and the audit log was empty. | Neither was in the archive. |

## The fix

`catalog.MergeBackups` is a pure function of the set of backups. Archived time replaces expired time, unless every cluster that wrote objects of the period has expired or removed it.
The leader commits the result in commands of 1 MiB that only add, so an interrupted series is repeated. Its last command raises `Archive.RestoredIndex`, which makes late copies harmless.
The same series runs after a recovery, for a predecessor's backup that appears late, and once after the upgrade to protocol 6. No backup is written and nothing expires before it has ended.

Unarchived time is `Host.Unarchived`: unowned, so that anyone can fill it, but `unavailable`, and part of the coverage version. A returning agent does not claim the part that it cannot deliver.
That alone left the repeated import failing: the epoch was younger than the last backup. A backup now follows each change within 5 s, and a claim waits up to 10 s for the restore.

For damage that protocol 5 has done, the series revives expired time that another backup has under the same epoch, and scans the objects: it lists each period, and reads only objects whose
time the catalog lacks. That is the only way back after a recovery has rotated out the backups.

## Options

These were decided by counterexample, not by measurement.

- *Archived time always wins.* A test cluster's stale backup then restores time whose objects production has deleted (`TestStaleBackupRestoresNoTimeThatItsWriterHasExpired`).
- *Ancestry from the backups alone.* A successor and a test cluster beside an idle production have equal backups, yet only the first may release a hold. A running cluster therefore writes a marker,
  `outlived-OTHER`. Rewriting its backup instead would make two running clusters rotate their backups for ever.
- *The catalog's index in the backup*, to detect a recovery. A recovered log soon passes that index. The recovery's first command is marked instead, and the merge does not need to know which side is newer.
- *Unarchived time as owned spans without segments.* It then reads as `not_flushed`, later as `expired`, and no import can fill it below the agent's watermark.
- *Dropping a test cluster's models.* The same backups result from a migration in which both clusters run for a day, and there the new cluster's model is the right one. The union stays.

Wrong guesses: the first version ended all unarchived time at the restore's clock, which dropped imports with later timestamps. It also let a scanned object replace another epoch's unarchived time,
although an object can be left over beside held time.

## Tests

`TestRestorationIsTheUnionOfGeneratedHistories` (1,000 seeds of three clusters on one bucket) and the other tests in `catalog/restoration_test.go`; `archive/restore_test.go` and `archive/access_test.go`,
which fail on the earlier code. The generated test fails when it is given the merge of protocol 5. `operator_upgrade_load.py 61101 90` and `operator_archive_load.py 61102 failover` had no violation.
Two clusters were damaged with the programs of `43e9737f`, by a recovery and by a test cluster's expiry, and upgraded one collector at a time. Each went from 0 traces to the 162 of the files.

## Cost

- Protocol 6, new fields in the backups, and the objects `outlived-*` and `audit/*`. Logs of protocol 5 replay through `catalog/attachment_replay.go`.
- Each minute the leader lists two more directories, and writes the files of the audit log that have grown, of up to 4 MiB each.
- A new cluster with credentials refuses clients until it has read the archive. It accepts uploads after 10 s, since an outage must not stop ingest, so a revoked agent can upload during such an outage.
- A recovered cluster of protocol 5 writes no backup until its lost members are removed and the upgrade has ended.
- The scan lists every period once: 5,040 for 35 days. It was not timed at that size.

## What remains

bug-restore-prefers-an-earlier-state.md revises the ranking of clusters, and adds the replacement of time.

A change in the 5 s after the last backup is lost without a trace. An agent that registers during a longer outage of the archive owns its lost time, so no import can fill that. A backup of protocol 5 does not name its unarchived time, except between two spans of one epoch.
A running cluster whose models protocol 5 put in the wrong order keeps that order until the model is published again.
