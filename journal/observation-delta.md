# The observation delta

## Problem

A cold failure query parsed 957 tiles to use 51, since an observation reads its peers and its neighbouring tiles. The aim was about 0.6 bytes a message with which
a tile's own segment gives the identical observation.

## Options

| Option | Result |
|---|---|
| Recovered packets and a checkpoint of each codec | Not built. HTTP, RaSTA and connection errors each look back differently, and every change to a codec would change the format. |
| The difference between the events of the tile decoded alone and the observation (chosen) | Right by construction for any codec, and guarded by a checksum of the result. 0.75 bytes a message before compression. |
| Store whether each open call is answered later | Rejected: the delta would wait for up to `MaxActivation`. Each delta lists the times of the calls of its late replies instead, so a search passes over a tile without its packets. A count and a sum of the open calls' times prove that all are answered. |

The checksum does not cover a summary that is read without the packets; the derived store's own checksum does.

## Changes

`BenchmarkReadTiles`, 60 hosts, seed 41, one core of a machine whose load changed times by up to 1.5 times. The decoder became faster during the same period, so
only the rows marked alone compare like with like.

| Change | Measure | Before | After |
|---|---|---|---|
| Decode again only the connections that depend on other tiles | Encoding beyond the observation, ns a packet | 310 | 76 |
| Match a complete exchange in one pass; skip the bytes of TCP; find slow calls without a search for loss; a small table in place of a reader's map (alone, not measured apart) | Observation and delta, ns a packet, alternating | 758, 735, 771 | 768, 724, 618 |
| | Profile of the same, without parsing and decoding | 4.4 s | 3.4 s |
| Reused packet buffers, and patching in place | Bytes allocated a packet by the use of a delta | 275 | 179 (seed 9001) |

Repair, pairing and the delta together cost about 300 to 400 ns a packet on that machine, against a roofline of 130. The profile is flat: cache misses on cold
events and segments, and about 42 lookups of stages a tile.

## Exchanges were not reduced

They stay at 9 to 10 a tile. Skipping a peer whose flows are continuous across a burst would remove many. But a message on a rare flow leaves no hole, and rare
flows carry the faults and alarms. On three collectors, encoding and decoding exchanges took under 2% of the processor time.

## Absent peers

600 hosts, six absent, 100 queries by trace, of which 49 touch an absent host. Numbers of partial answers:

| Rule | Not flushed | Not captured |
|---|--:|--:|
| A consulted peer's absent tile taints the tile and its neighbours | 86 | 82 |
| Clip it to the loss, and pass it to other tiles only with a lost event | 77 | 74 |
| Also require that it overlaps the run | 65 | 61 |

No answer that became complete differed from the one with all hosts. That is no proof: a message recovered elsewhere in a tile can shift a confidence. A complete answer
must never change, so the third rule is allowed only for uncaptured ranges. For a silent agent, the second rule was made stricter afterwards: any lost event of the tile
counts, and a reply search keeps other hosts' ranges near the call. The guess that speculative consultations cause the taint was wrong: uncaptured peers, which count
only for real holes, gave nearly the same numbers. That draw leaves almost no room for the target of half, since 49 traces do touch an absent host.

## Look-ahead

A query without a host waits for the slowest observation of 600. Tiles read ahead by 840 observations (60 hosts, seed 41):

| | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|
| Every later tile is repaired and decoded | 642 | 158 | 36 | 4 |
| The next tile is repaired only for a hole at the boundary, and later ones only if their own packets hold a candidate reply | 717 | 115 | 6 | 2 |
| The same, but always the tile after a hole, and any with a hole of that peer (chosen) | 708 | 118 | 12 | 2 |

The second row overlooked replies that only the peer's tap held. A hole then claimed the wrong call, and one answer of `loss` (random, seed 31) became partial.
With the third, the counts of lost messages and of errors against the truth equal those of the first on three workloads.

## A reply that every tap lost

One that was lost more than 500 ms after its call kept the search open for 40 s, and 3 of 6 recent windows were partial. Ending the search at any later hole would
turn a stalled call into a lost reply. It now ends only for a type that is usually prompt, at a hole that holds more replies than the nearby calls explain: 0 of 6.
