# Where the time goes at full size

## The question for separate machines

On one machine the collectors share the cores with the senders, and calls between them are free. Three things need separate machines: in which phase a query and a pass wait at 600 hosts, whether four collectors carry the healthy site, and whether 15 collectors answer a storm better than 8. The smallest cluster that answers this has two senders, one client and 15 collectors, of eight cores each.

An earlier pass over this work reached 62 to 74% in a storm on 24 cores, but its commits failed CI and were not kept. Its figures are of code that no longer exists, and stand nowhere else in the project.

## Before: `7b392ee0`

600 hosts at 1.5M messages/s (unused seed 103001), with mutual TLS, and 20 failure queries a second for 40 s. Each column is one run, on shared virtual machines whose network tunnels use their cores. No answer had a violation.
The limit is 2.2 cores for the healthy site and 3.5 for the storm: the least work of each stage for a message (decode 160 ns, observe 120, solve 340, ingest 690, the rest 130), estimated and not measured. For a query it is 10 ms: a few round trips and 50 tiles.

| | healthy, 4 collectors | storm, 8 | storm, 15 |
|---|--:|--:|--:|
| Cores used (limit) | 20.3 (2.2) | 41.5 (3.5) | 67.3 (3.5) |
| Right within 1 s; with partial answers | 97.2%; 98.1% | 18.8%; 53.3% | 13.7%; 33.0% |
| Refused | 0 | 3% | 15% |
| A query: typical; slowest 1% (limit 10 ms) | 91 ms; 1.1 s | 818 ms; 9.0 s | 2.0 s; 9.1 s |
| Its mean phases in ms: admission; catalog; selection; traces | under 3; under 3; 45; 148 | 110; 26; 475; 1,120 | 42; 13; 1,750; 1,870 |
| Longest lag of the deltas, s: half of the machines; 90%; the last | 2.0; 4.0; 4.0 | 4.2; 20.8; 20.8 | 4.5; 24.5; 25.5 |
| The same for the decisions | 4.2; 10.2; 10.2 | 12.0; 24.5; 24.5 | 13.5; 22.2; 26.2 |
| Lag of the search index, s | 88 | 118 | 116 |
| Tiles skipped, of 2,400 a second | 224 | 1,635 | 705 |
| Hedged calls a second | 6 | 61 | 316 |
| Cores of a machine: computing | 4.4-4.8 | 3.2-5.5 | 1.4-5.0 |
| In the kernel, mostly sending | 1.1-1.2 | 1.1-1.3 | 0.6-1.4 |
| Waiting for the disk | 0.1 | 0-0.1 | 0-0.1 |
| Idle | 1.3-1.9 | 0.7-1.3 | 0.5-1.7 |
| Workers held: deltas; decisions; reads of peers; queries; backfill | 9.2; 8.5; 2.9; 4.1; 0.4 | 23.3; 16.9; 7.7; 12.6; 0.3 | 27.0; 32.5; 16.1; 28.7; 1.3 |
| Largest collector, GiB | 3.6 | 4.5 | 4.2 |
| Steal of each collector, cores | 0.4, 0.2, 0.3, 0.8 | 0.5, 0.3, 0.3, 1.4, 2.4, 0.2, 2.8, 0.0 | 0.6, 0.5, 0.3, 2.3, 5.2, 1.8, 3.2, 0.1, 1.6, 0.9, 0.4, 0.6, 1.6, 1.1, 2.2 |
| Steal of the senders and the client | 0.5, 0.1, 0.1 | 0.1, 1.5, 0.1 | 0.3, 0.7, 0.0 |

**Why the last were last.** In the storm the machines are busy, not waiting: they hold more workers than they get cores. The longest lags are on collectors that own a hot host or lose cores to other tenants, and they keep their hosts.
With 15 collectors the same work takes 26 more cores, and five times as many calls are hedged.

A first run on 15 collectors is left out, since a starved sender delivered only part of its packets. It still shows how a late sender ends: 81% of the queries were refused, and they had spent two fifths of their wait on that sender's agents.

## The second question

Do the new order of work, the balancing by measured time and the later hedging help on machines that lose cores, and does the storm improve from 8 to 15 collectors? The cluster and the seed are those above.

Only one of the five runs was a valid storm, on 15 collectors at `7e4be3f0`. In the others a sender lost 2.5 to 4.8 cores to steal, and half of the agents were up to 50 s late. That struck one sender in its first run of each cluster, so a sender probably needs a run that first touches its memory.
The valid run's answers were not scored: its results were fetched, and the cluster given back, while the scorer still ran.

| storm | 15, `7b392ee0` | 15, `7e4be3f0` | 15, late agents, `ee040fa3` | 8, late agents, `ee040fa3` | 8, late agents, `7e4be3f0` |
|---|--:|--:|--:|--:|--:|
| Cores used (limit 3.5) | 67 | 71 | 62 | 42 | 36 |
| Complete, at any wait | 20% | 86% | 64% | 0% | 2% |
| Right within 1 s | 14% | not scored | 52% | 0% | 0.3% |
| Refused | 15% | 0 | 7% | 94% | 87% |
| A query: typical; slowest 1% | 2.0 s; 9.1 s | 0.4-0.5 s; 2.2-3.2 s | 0.6 s; 9.0 s | 6.0 s; 9.1 s | 3.5 s; 9.1 s |
| Its mean phases in ms: selection; traces | 1,750; 1,870 | 200; 680 | | | |
| Longest lag of the deltas, s: half; 90%; the last | 4.5; 24.5; 25.5 | 3.1; 6.5; 10.6 | 28.5; 31; 31 | 41; 42; 42 | 44; 49; 49 |
| The same for the decisions | 13.5; 22.2; 26.2 | 11.8; 16.5; 17.7 | 31; 35; 37 | 45; 70; 70 | 53; 60; 60 |
| Tiles skipped, of 2,400 a second | 705 | 276 | 740 | 974 | 2,071 |
| Tiles that queries solved, a second | 76 | 3 | 9 | 3 | 43 |
| Cores of a machine: computing; kernel; disk; idle | 1.4-5.0; 0.6-1.4; 0.1; 0.5-1.7 | 2.4-5.6; 0.9-1.3; 0.1; 0.6-1.7 | | | |
| Largest collector, GiB | 4.2 | 5.2 | 4.7 | 4.8 | 4.9 |
| Steal of each collector | above | 2.4, 1.0, 0.7, 1.6, 0.4, 3.9, 1.5, 1.7, 1.5, 0.3, 0.1, 1.4, 0.4, 1.4, 2.0 | 3.4, 1.7, 0.8, 3.0, 0.4, 1.4, 2.8, 1.8, 0.5, 4.6, 4.7, 0.5, 1.0, 0.5, 1.6 | 0.7, 1.1, 0.1, 2.5, 1.9, 0.9, 1.8, 0.7 | 3.3, 0.9, 1.0, 1.9, 0.3, 4.0, 2.1, 3.0 |
| Steal of the senders | above | 1.0, 1.3 | 0.1, 4.2 | 0.1, 4.8 | 0.3, 2.5 |

The fifth run was of `7b392ee0` on eight collectors, with a sender that was less late (steal 3.5): 9% complete, 27% refused.

**Why the last were last.** In the valid run the hottest host has a collector to itself, which computes on 5.6 cores. Hot hosts hold 35 workers, the deltas 17 and queries 20. With late agents, attempts at deltas hold 30 to 38 workers and finish a fifth to a half of the deltas. Whether eight collectors do better in a valid storm was not measured.

## On 24 cores, and what stands in the way

There were three alternating runs of `3b54a602` and `43e9737f` on unused seed 106001. They include the cost of all fixes so far. The healthy site takes 16.7 to 19.3 cores instead of 19.8 to 21.7, which is eight times the limit.
The storm is no better: 1 to 2% are right within 1 s, and 73 to 84% are refused, against 60 to 80%. It needs about 33 cores, and the deltas alone took 15 (bug-site-overload.md). Their profile and the solver's are flat: local changes gained about 4% and 2% (speed-deltas.md).
So the order of work helps only where the cores suffice. The next gain must come from removing a stage's work: repairs that first fail at pending time, and the solving of earlier runs in each window.

## What the last fixes cost

docs/benchmarks.md now has three alternating runs of `9505b1a3` and `43e9737f` on unused seed 124001; the figures of `3b54a602` above are from the earlier runs. In the one pair with equal conditions, the healthy site took 14.0 cores against 15.5.
That tenth is about the gain of `3b54a602`, so the later fixes cost no processor time that this benchmark can show. The storm is unchanged, and **its largest collector rose to 5.0 to 5.4 GiB**, from 4.7 to 4.9. The cause was not sought. limits.md has the final code on separate machines.
