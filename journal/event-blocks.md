# Restoring less of a tile for a query

## Problem

A whole trace at 600 hosts restores about 60 tiles from their segments and deltas, and uses under 1% of their events. Restoring is 51 to 62% of the query.
The targets are 15 CPU ms for a whole trace and 4 for its cause. **They are missed.** All figures are from seed 77, which was tuned on, on a loaded machine whose
CPU times are about 1.6 times those of an idle one.

## Two designs, and neither is kept

| design | what it does |
|---|---|
| Event blocks (commit f162467e) | The delta also stores the tile's events, in 6.6 bytes each, so that a query reads no packets. The prototype has one block for each tile, and only IPv4. |
| Lookup at the holder | Small queries are spread like windows: the collector that holds a host's data finds the run, and sends only that. It is one condition in `newSpread`. |

Four collectors on three cores, 60 hosts, three alternating runs. The CPU time excludes that of the idle cluster. The answers are equal.

| | disk | whole trace: CPU ms | p50 ms | cause only: CPU ms | p50 ms |
|---|--:|--:|--:|--:|--:|
| Neither | | 43 to 46 | 30.5 | 13 | 12.3 |
| Event blocks | +31% with three copies, +10.5% with one | 28 | 20.9 | 8.5 | 7.8 |
| Lookup at the holder | none | 47 | 37.9 | 14 | 14.1 |

The medians are those of the first run; other work disturbed the later ones. In one process at 600 hosts, blocks took a whole trace from 48 to 26 CPU ms, its cause from
12 to 8, and a window of 2,000 messages from 2,221 to 1,717.

The holder restores the same tiles, and adds a round trip for each level of the trace. With four collectors and three copies, most reads are local anyway. A larger cluster was not measured.

Blocks save a third, for three times the disk that we allowed, and still miss both targets. With one copy, three reads in four are remote.
Blocks of 64 events with an index were not built: they would be larger still, and the rest of the query already exceeds its target. Choose blocks if disk is cheaper than query CPU.

## Waste that was removed

| change | gain by itself |
|---|---|
| A timing vote reads the next tile only if a voter needs it (5230205c) | Tiles: 70.2 to 59.7 for a whole trace, 12.6 to 11.2 for its cause, 1,971 to 1,646 for a window. The vote fell from 25% of the query to 13.5%. |
| The blocks after a run are read from the stored outline (3d89c1aa); the reflected codec uses field offsets | Not measured by themselves. |
| [Shared runs and stored backlogs](stored-backlogs.md) | 3 to 50 times less in an outage. |

## Tried and dropped

| attempt | outcome |
|---|---|
| Join two known runs without a lookup. At 60 hosts, 33 to 41% of the steps that a window looks up are in known runs | 726, 710, 652 to 651, 593, 669 CPU ms for a window on that cluster. At 600 hosts: 2,066, 2,108, 1,997 to 2,260, 2,239, 1,973, with 2% fewer allocations. A large site rarely reaches a run from two sides. |
| End a timing vote once it stands at -4 | It would miss an estimated 4% of stale models. Not built. |
| Decode only the needed part of the decisions | Estimated at 8% of a query. Not built. |

## What remains

Of a window on the cluster, building trees and formatting steps take 8% each, JSON 7%, and the scan for a stale model 4%. The collector that answers does nearly half of the work.
