# Solving at ingest

Replaced by [derived-records.md](derived-records.md). The run cache is in `90afa06`.

## Problem

At 600 hosts a failure query cost 7 CPU s and thousands of requests, and 20 queries a second collapsed the cluster
([live-runs.md](live-runs.md)). We had left presolving off because it costs processor time when nobody asks
([query-execution.md](query-execution.md)). That was a wrong guess about which is cheaper. The site produces 2,400 tiles a second.
Twenty queries solve about 860, the busy ones above all, and parse 25 for each. Solving every tile in time order parses each once.

The first presolver also kept its results in the memory cache, which holds a few seconds of a large site.

## Options

| Option | Outcome |
|---|---|
| Keep solutions on disk, and assemble runs in the query | Not built: a solution refers to events, so the query would still decode and repair. |
| Assemble whole failure traces at ingest | Not built: hundreds of failures a second over 40 hosts each touch most tiles anyway, and windows gain nothing. |
| Solve each 2 s slot on the collector that stores it | Not built: 8 tiles would read about 18 and solve 10. |
| One owner for each host and 128 s, with finished runs on disk | Chosen. The owner usually reads the segments from a peer, at 16 bytes a packet. |
| Keep the run cache across restarts | Not built. It would be a stored format with recovery, and an upgrade changes the runs anyway. After a restart of all collectors, queries run cold until the backfill catches up. |

Only runs that lack no coverage are stored, and a lookup that finds nothing falls back to computing. So the cache holds no logic for
partial answers. A presolver fails at the first range that can still arrive, instead of computing results that nobody could reuse.

## Gains

Each is one run unless stated. The cluster rows are 600 replayed hosts on 12 collectors of 8 cores at 20 queries a second.

| Change | Without | With |
|---|---|---|
| Presolving, under ingest, same build; p50 / p99 | 158 / 436 ms | 48 / 148 ms |
| Type and failure flag in a column, so that a selection decodes few runs, and a 16-bit hash of the id; 199 queries at 60 hosts in one process | 1.48 s | 0.30 s |
| No solve for a probe that finds a leaf run; cold query at 600 hosts, three alternating runs | 122, 167, 165 ms | 114, 143, 153 ms |
| Offline cache of 4 MiB a host instead of 1 GiB; 200 failures and two windows at 600 hosts, CPU | 106 and 76 s | 63 and 33 s, with 3.7 instead of 2.4 GiB |
| Two thirds of that cache for inputs instead of half | 63 and 33 s | 61 and 32 s; not adopted |

The first row flatters solving on demand, since its 40 s of data let queries share tiles. With nothing cached the median is about 0.5 s.

## What went wrong

- **Overload.** On a collector that got about one core, the first version stored 256 of 1,942 tiles and answered 3 of 714 lookups:
  scattered tiles leave every trace with some to solve. A collector that falls behind now stops until the next multiple of 12 s, so
  all cover the same part of each cycle. That rule's gain was not measured.
- **Slow calls.** A tile's runs read 1 to 2.5 s ahead, and an unanswered call 40 s. Such a tile was stored once and never finished,
  although those calls are the failures. It now carries a time at which the backfill repeats it.
- **Missing coverage depended on the probe.** A reply in the next tile reported other ranges than its call, and the order of lookups
  decided which a query saw. The fault check found three different answers to one query. Every event of a run now reports the same.
- **Yielding to queries.** Presolving dropped to half the cores, and the backfill to one, while queries were solving. After a collector's
  death in the 600-machine run they always were, so its share was never backfilled and the median stayed at 160 ms. Only imports yield now.
  Three alternating runs on one machine (`kilnsim demo --hosts 80 --host-rate 2500`, three collectors of four threads, one killed) did not
  settle the gain: from 30 s after the death, p50 was 45, 15 and 17 ms before, and 19, 15 and 14 ms after. Only the first run, on a
  disturbed machine, showed the stall. The change was not run on separate machines.

## Left

An idle host costs one exchange with each neighbour for each tile, so an idle site is not free. Tiles that consult a host whose agent is
down are never stored. A host whose clock is over 4 s off is only backfilled.
