# Comparing two taps by runs

## Problem

[Joining two taps always](joining-taps.md) read the packets of every peer and measured a clock for each, in every tile. A profile showed that the cost
was for each pair of hosts, not for each packet: a pair has about 25 packets a tile. In a cluster, every packet also crossed the network once more.

## Options

| Option | Outcome |
|---|---|
| A peer sends runs: the bounds and times of its contiguous segments, cut at 31 ms from both ends of a tile | Chosen. The ends of the runs give the offsets, so no `Clock` is needed. A digest of the datagrams keeps altered copies visible. |
| One range for each direction and tile, clipped to the host's own neighbouring segments | Not built. The digest of a clipped range cannot be compared, and a loss would send three tiles to the slow path. |
| Ranges in the stored summary | Not built; see the earlier entry. Runs are computed on request, and not stored. |
| Take an idle peer's agreement from the run lists of the earlier tile | Not built. A cold query would parse all neighbours of that tile. One pair is compared instead. |

## What each change gives

`BenchmarkReadTiles/encode` on one core, 40 hosts, seed 1, 6 s, on a shared machine; single runs, in ns a packet. 0770c182 took 1,001 to 1,090.

| Step | ns | Batches a tile |
|---|--:|--:|
| Before | 1,781 | 6.9 |
| Runs | 1,645 | 4.5 |
| A cursor instead of a binary search for each anchor; no copy of the connections for runs; no clock of the adjacent tiles | 1,350 | 4.3 |
| The clock of the compared tile instead of a separate estimate | 1,297 to 1,322 | 4.3 |

Two later changes are below the noise of that machine, and were seen only in profiles of 30 hosts, seed 9701, 20 s: sampling the anchors of busy flows cut `compareAround` from about 14% to 8%
of the time, and the search for corrupt segments, 5% before, now skips the acknowledged ones.

## Wrong guesses

- Runs alone were expected to remove the cost. But 0.5% tap loss leaves about 2.3 pairs a tile undecided, and those are the busy pairs.
- Under skew the lists of runs doubled the round trips, until they were prefetched with the packets.

Tuned on seeds 1 and 9701 of `signalling`.

## Result

The same benchmark with 30 hosts and seed 9702, three alternating runs under a load of about 90 on 32 cores, in ns a packet. The whole observation is measured, so the figures
include the search for blocked flows (about 6%), which 0770c182 lacks.

| Workload | 0770c182 | Now |
|---|--:|--:|
| Default rate, 20 s | 935 to 1,035 | 1,181 to 1,367 |
| `--host-rate 100`, 60 s, before the last change | 5,605 to 6,867 | 5,241 to 6,827 |

The target is missed on busy hosts. The last change, a flag in the summary of a connection that replaces two passes over its segments, cut the repair by 6% (three of three runs).
What remains is spread over cache misses: the runs of each peer, their comparison, and the slow path, which has about half. Computing the runs while a tile is parsed was not tried.
