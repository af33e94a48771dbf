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
