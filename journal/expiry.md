# Expiry, holds and replacing an import

Each collector used to delete old partitions by itself, and the catalog never learned of it. Four faults followed from that:

- Caches kept serving deleted time as complete, until a restart.
- Deleted time read as `unavailable`, or as `not_flushed` once the watermarks had gone with a disk.
- An expired import still owned its time, so no other capture could take it.
- A hold on deleted time succeeded.

A fifth was separate. Held segments were appended to the active partition before their old one was deleted, and a full disk refused that append.

## Where expiry is decided

| Option | Verdict |
|---|---|
| Each collector drops its caches when it deletes a partition | Another collector's cache or stored record still answers, and the reason stays wrong. Not built. |
| One cutoff time for the cluster | Retention counts from receipt, so an imported old capture has no cutoff on its own clock. Not built. |
| The leader asks every collector what it retains | Needs a range for each partition and epoch in memory: about 450 MB at 72 h, computed. Not built. |
| The collector that is about to delete proposes the ranges | Chosen. It reads the partition's index anyway. |

A collector deletes only what the catalog has expired or disowned, and keeps the rest in a smaller partition. The state machine subtracts the holds, so
a hold and an expiry of one range are ordered by the log.

Importing a capture again restarts its retention, while older copies of it may be about to expire on a collector that did not get the new ones. Asking the
peers for younger copies first leaves a race with the upload. Instead an import *renews* its range in the catalog, at most once in 10 minutes, and an expiry
skips ranges renewed since its cutoff. The same command takes expired time for a new epoch.

## The version that caches compare

A counter for each host would change every minute once data expires, and would invalidate all 72 hours. `GetCoverageVersion` hashes the catalog's view of one range
instead. It is equal on all collectors, survives restarts, and changes only where an owner, an expiry or a repeated range does.

## Full disks

Compaction may write into the reserved space, and a partition is now never larger than that space. Punching holes would need no space at all, but not every file
system has it. The remaining limit: if another program fills the reserve, partitions with held records cannot shrink.

The copy keeps the partition's age. Before, a released hold kept its data for another retention period.

## Holds and removal

A hold on absent time is created, and exits with status 3. Refusing it would break holding a range before its import.

An epoch is removed by id, not by time range: a range could take an ended live capture with it, which nothing can restore. An agent cannot remove an
epoch, since one compromised controller could then erase its evidence. Removed time is unowned, not expired, so that the cluster answers as the right files do.

## Detailed rules: epochs, expiry and holds, as of `5f4e611e`

An epoch is one imported capture, or one spool until its time jumps. Exactly one epoch owns each instant of a host. It keeps everything
up to the end of its latest stored segment. Another can take what lies above that once the first has not uploaded for 2 s, and at most one collector is
unreachable. That one must have been reachable since the last restart of each other collector, and since the last replacement or forced removal of one, because
it may otherwise hold the only copy of later segments. If its disk is lost, `decommission --force` ends the wait. After a departure, the time above a stopped agent's
watermark meanwhile reads as `unavailable`. After a restart, so does what the agent is known to have sent. A takeover never changes packets that a query has read.

An agent that ends its own epoch waits for no unreachable collector. If its spool was restored from a backup and only such a collector holds later segments, they are served
again when it returns.

A new spool thus takes over from a lost one. Importing a capture again duplicates nothing, and restarts its retention. Of overlapping imports, the data
stored first stays; the later one fills the rest, and any time that has expired. An import owns only the time that its files cover.
It also fills the time that an agent has uploaded as uncovered, such as its downtime, unless two collectors are unreachable. So does a second agent's spool. Downtime is filled, and expired time is renewed, only once every collector is upgraded.

| After a removal | What happens |
|---|---|
| An import of the epoch is still running, or a request of it arrives late | It is refused, and `--read` exits with status 2. |
| The same capture is imported again | The epoch returns. |
| The epoch's agent starts again on its spool | It continues with later time. Its segments of the removed time are rejected. |
| Another agent has a backlog of the removed time | It takes the time that it delivers. Import its `rejected/` for the rest. |
| It was made by the third release, which kept no record | The epoch stays removed. One that a catalog recovery discarded under that release looks the same, so once its agent returns, answers name it, and `epoch restore HOST EPOCH` serves it again. |

Data is deleted 10 to about 20 minutes after its retention period, and from then on no collector or cache serves it.
Age counts from the latest receipt on any collector, so imported old captures are kept, and a copy made by repair counts from the repair. Data is
repaired for as long as it is served. Time is the median of the collectors' clocks, and nothing is deleted by one clock alone or without a current
catalog. While two collectors are down or have a disk error, expiry waits for up to 30 minutes, since they may hold the latest receipt.
Time that an ended epoch never delivered, as with a lost spool, expires after the data before it. Expired time that an agent then sends is served again.

A hold covers every host unless `--host` is given, three more minutes on each side, and all that the answers of its range depend on, such as the acquisition of a lock.
At first it therefore keeps 2.5 hours on each side. The leader then computes every trace of the range on one core, and narrows the hold to the minutes that it has read; `hold list --format json`
shows them. It repeats that after an import, a new model or a new solver, and waits up to one retention period for time that is `not_flushed` or `unavailable`. A hold that is created during an upgrade stays wide.
With `--margin`, only the range and that margin are held, so an answer may name the expired time beside them.
It does not bring back what has expired. If the cluster lacks packets of the range, other than those after the latest upload of an agent
that uploads within 4 s, `hold` lists the ranges and exits with status 3. After 4 s, time that still has only one copy is listed as `unavailable`, and time that is still only
in a spool as `not_flushed`. The hold exists all the
same, and keeps what is imported later. If the stored time of the range exceeds the limit of a status window, and counting its copies takes over 3 s, the
rest is listed as `not_searched`. Once a hold is released, its old data expires within a minute.
