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
