# The catalog

The catalog uses hashicorp/raft. Four parts around it are our own.

## Old disks

Raft assumes that a voter forgets nothing. If A and C commit a model while B is down, and A then returns with an older disk, A and
B form a majority without that model. A cannot know that its disk is old, so after every restart it keeps Raft stopped until it
has an upper bound on what it may have forgotten (`guard.go`; `TestOldDiskAndStaleVoterFormNoMajority`).

The price: if one of three voters is down and a second restarts, queries are refused until the third answers. We considered two
ways around that and built neither.

- Trusting a voter that has been running throughout. It may have been cut off while the other two committed.
- Demoting the dead voter, so that two remain. Losing one of those two disks would then lose the majority for good.

## Showing that a replica is current

The library's `VerifyLeader` counts heartbeat responses that were in flight before the call, which is unsafe for a leader that
resumes from a pause. `Barrier` costs an fsync per query and fails on a full disk. Both fail during an election. We ask a majority
of voters where their logs end instead. That needs no leader, so losing the leader refuses no query.

## Storage

We first meant to use the library's Bolt store. It has no checksums on values, so a flipped bit could give one replica another
epoch owner. Our log is checksummed, and stopping at the first bad record turns corruption into the old-disk case.

It first had no snapshots, on the guess that the state keeps nearly all that the log holds. That is wrong for released holds, repeated
publications, elections and membership changes. A snapshot is now one more record of the same file, so corruption is still only the
old-disk case; the library's snapshot files would have been a second thing that can be older than the log. The state machine may run
ahead of the index that the library picks, so a snapshot is replayed from the previous one instead of copied from the current state.
64 entries stay, because a follower that had dropped the entry before a repeated append would reject it for ever.

## Transport

Raft runs over the collector's HTTP port, which gives it TLS, roles and the identity check. The library backs off for up to 10 s
from a follower that was down, so our transport retries every 50 ms without reporting the failure.

Followers first learned of commits from Raft's messages every 30 ms. An idle leader of three then used 14% of a core (57, 58 and 55
ticks in 4 s). They now learn commits from the probes that they send anyway, and the interval is 200 ms: 9% (36, 37, 35). That is
less gain than we expected from halving the messages; [ingest.md](ingest.md) has the rest.

## Results

165 faults (kill, pause, empty disk, old disk, restart of all) were applied to clusters of 3 to 7 processes under 30 uploaders and
continuous reads. No read of acknowledged data was partial, refused or wrong. Collectors were ready within 2 s. The longest wait
for an acknowledgement was typically 410 ms after a pause and under 120 ms after a kill. One wait exceeded 1 s: 1.19 s, with a load
average of 57 on 32 cores.

## A takeover of a range that was already read

A takeover proceeds with one collector unreachable. A review found that it could then reassign a range whose only copy, never
acknowledged, a query had read there, so that two complete answers differed.

- Waiting for every collector would stop a host with a lost spool for as long as one collector is down, and would not help if
  that collector's disk is lost.
- Claiming only from the present on would discard what the new agent has spooled, and an import has no present.
- Chosen: a read needs the watermarks of two collectors at or above the range's end, and copies the last segment if it has only
  one. An acknowledgement proves the same, and the result is cached per epoch, so the collector that took a segment from the
  agent, which normally also solves its tile, sends no request.

The same review found that a collector which restarted just after answering a fence could forget it, since commit marks were
not synced. It now syncs the mark before it answers.

## Against raft-wal

`journal/library-comparison` in commit 0f6b596 measures raft-wal 0.4.0, and `BenchmarkStoreLog` our log.

| | Own log | raft-wal |
|---|---|---|
| A synced append of 200 bytes, three alternating runs, µs | 266, 332, 360 | 633, 350, 374 |
| One inverted bit in a log of 50 entries | A prefix of the entries, by its CRC-32 (`FuzzCorruptLog`) | Of 200 trials: **168 returned a wrong entry without an error**, 25 were intact, 4 shorter, 3 failed |
| Term, vote and snapshot | The same file | A Bolt file, and snapshot files that the library does not cover |

Speed is equal. raft-wal verifies only its last batch, and says so. A wrong entry would give one replica another owner for a range, and so a
different complete answer. It also calls itself experimental, and `Close` left its Bolt file locked. We keep our log, and the released one opens unchanged.

## A failed fsync

`PersistState` could sync the same file again after an error, which Linux may report as success with the page dropped. Returning the error to
Raft is no option either: it panics when it cannot store a term. Blocking in the write would leave a leader that sends heartbeats and commits nothing.
The store now takes the change in memory and marks itself failed. While it is, no request, response or probe result leaves the replica, so the others
elect a leader, and nobody relies on what it may forget. Each second it tries to write everything to a new file.

## Refusals when the leader is lost during a change

A follower with an uncommitted entry cannot confirm that it is current until the next leader commits or drops it. The check gave up after 2 s, and an
election takes 0.8 to 1.6 s and longer after a split vote. It now gives up after 2 s only if no majority responds, and otherwise after 6 s. Treating an entry that a majority holds
in its current term as committed would save the wait in about half of these cases; it was not built, since it has to reason about configuration changes.

## Detailed rules: membership and failures, as of `5f4e611e`

A new collector joins the cluster to which most of its `--join` addresses belong, and waits if two are equally common. The leader admits a collector only
once it responds at its `--advertise` address. It exits with status 2 if another responds there, or if its data directory is a copy of a running collector's.

The roster, epochs, expired ranges, owners, models and holds are replicated with Raft. The leader keeps three voters, or five from five collectors
on if that gives no zone a majority that three would avoid, and replaces a voter that has been down for 5 s if there is a spare. Before each query a collector checks with a
majority of voters that its replica is current, and refuses the query otherwise: after 2 s without a majority, or
after 6 s if the leader was lost during a change and no other is elected. Registered live agents keep uploading without
a majority; imports wait for one.

A command that holds, releases, publishes, removes an epoch or decommissions takes effect at most once, and never after a later change of the same object, however
long a link or a collector delays it.

Each collector keeps the catalog in memory: every published model, and a few hundred bytes for each epoch.

The first model applies to all time, and a later one from its publication, so past answers stay as they were. That time is read after the model is
committed, and queries wait until it is recorded. If a host's packets are ahead of the collectors' clock by up to a minute, the model applies that much later.
Above a minute, the command exits 2 unless it has `--from`. `--from all` replaces the

| event | what happens | action |
|---|---|---|
| A collector dies, pauses or is cut off | Writes and reads go around it. After 3 s the others restore three copies. After 30 min it leaves the roster, unless it is a voter without a spare, or another is down too. It may return at any time. | none |
| A whole zone of two or more collectors is down | Repair makes no third copy within the other zones, since the zone's disks are probably intact. New segments get three. | if it is lost, `decommission --force` each |
| Collectors return after repair has replaced their copies | Once repair has ended, each rewrites the sealed partitions of which 5% or more is surplus. Three copies stay, in as many zones as before. | none |
| The network splits the collectors | Both sides take uploads. The side with a majority of the voters answers `partial`, with the time that only the other side may hold as `unavailable`; the other refuses. | none |
| It returns with an empty disk | It is a new identity, replaces the one at its address, and is ready once it has its vote. | none |
| It returns with an old disk | After any restart it neither votes nor answers until a majority without it has confirmed the catalog, or it has compared logs with both other voters (three of five). | none |
| It returns at another address | The others find it by their `--join` lists or by its own requests, and the leader records the address. | none |
| Most voters cannot connect to the leader for 2 s | It stops leading, and the others elect another. | check its firewall |
| One of three voters is down, and another restarts | After SIGTERM in a cluster of three, the third vouches for its disk. After a crash, queries are refused, since the restarted disk may be old. Ingest continues. Five collectors tolerate this. | start the first, with an empty disk if need be |
| A record fails its checksum or is unreadable | Reads skip it, and repair replaces it. An unreadable record is tried again, and its partition is kept for an hour of such tries. The scrubber reads every record once in 72 h, or at 4 MiB/s if that is faster. | none |
| A data file or the directory `segments` is deleted | The collector notices it within 10 s. The records count as corrupt, and repair replaces them. | none |
| A disk fails, is read-only, or takes over 5 s for a read or write | `/readyz` fails, and `status` shows `disk_error` with the cause. The collector is the last choice for writes, and the others replace its copies and give it no query or search work. It probes the disk every second, and returns after three successful probes. | stop the collector, and replace the disk |
| The catalog cannot be written or synced, or a write takes over 2 s | `/readyz` fails, and `status` shows `catalog_error`. The collector neither votes nor leads until the write has ended or it has written a new file, which it tries every second. A leader whose write is slow stays unless a majority without it can sync within 1 s. After 5 s a spare takes its vote. | check the disk |
| A disk is 90% full | It is the last choice for writes in its zone, and moves its newest segments to disks that are under 88% full. The rest is for ingest: repair uses it only for a second copy or a drain, and otherwise reports the segment as under-replicated. | add space or a collector |
| A disk is full | The collector refuses writes and evicts nothing. It leaves 256 MiB or 5% of the disk free, whichever is less. Exhausted inodes or quota count as full. Expiry frees space even if another program has filled that reserve. | add space or a collector |
| Every copy of some segments is lost | Once each member is up, or removed with `--force`, the leader compares all indexes with the watermarks: 20 s later, and in under a tenth of its time. Answers then call that time lost, with the reason `unavailable`. `status` and `lost_seconds` show it until it expires or returns. A loss of all the latest segments of a stopped agent looks like `not_flushed`. | repeat the import, if it was one |
| A majority of the voters' disks is permanently lost | Queries are refused, also after the loss of one disk of two. No collector continues by itself, since the others may only be partitioned from it. | see below |

A collector that has such changes discards them when it returns, keeps its log as `catalog.log.diverged`, and is not ready until it has the new one. The same follows
a restore of most voters. The flag is refused beside a working majority. While the survivor is the only voter, a restart waits for every address of its `--join`, so list no lost one.

The command exits with status 1 if the collector leaves before that. It is refused, with the reason, unless the others are up and have space for three copies, or two if only two remain; add a collector first.
`--force` begins such a drain anyway if two collectors with space remain, and removes a collector that is down. One with a disk error cannot drain: stop it first.
A drain that loses its third target waits until that returns or leaves the roster; the command names it.
