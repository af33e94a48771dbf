# Faults at peak, and scale

## Method

`kilnsim bench history` on separate machines of 8 cores with mutual TLS, 600 replayed hosts, 4 collectors and 20 failure queries a second unless stated.
Each cell is one run, and gives failure p50 / p99 in ms. Seed 77 was used for tuning, and 9702 was not. The builds hold several changes each, whose own gains are in
their entries. Machines differ in speed by up to a factor of two.

| event | `0bc4870`, seed 77 | `067b824` to `6454bb7`, seed 77 | `c9e6104` to `12fb545`, seed 9702 |
|---|--:|--:|--:|
| None; cores without queries | 63 / 168; 15.7 | 38 / 88; 12.7 | 38 / 107 (9 s) |
| Window of 2,000 messages | 899 / 1,309 | 550 / 729 | |
| Leader killed | p99 321 to 425 by 10 s | p99 111 to 191 by 10 s | 39 / 124 |
| Pause | p99 658 in the first 10 s | 278 | 40 / 150 |
| Slow disk | | p99 1,730 to 2,858 by 10 s | 44 / 209 |
| Backlog of 200 s; of 300 s | | p99 1,236 in the first 10 s; stored after 95 s | 69 / 382; stored after 4.5 minutes |
| New model | | 131 / 376 | |
| Flood: answers a second, at 400, 500 and 1,000 queries | 100, then p99 4 s at 100 queries a second | 135 | 200 |
| `hot20` | | | 87 / 222 |
| `storm` | | | 2,992 / 9,014, half refused |
| 1,000 hosts, 5M messages/s, 8 collectors | | 151 / 700; 43.5 cores | 99 / 247; 41.7 cores |

## What the runs found

- **A flood was metastable.** Queries starved the passes, the passes skipped tiles, and queries of that time cost twenty times as much. The passes now
  keep their cores, and the excess is refused at once. A failure query costs 35 to 50 CPU ms, so 1,000 a second would need more cores than the cluster has
  ([stored-query-cost.md](stored-query-cost.md)).
- **A slow disk** hurt only once old segments had left the page cache. Reads and small queries now move to a peer.
- **The backlog** trades its duration against the waits. Pacing it at 1.25 times the live rate took the first p99 from 1.2 s to 0.47 s. The waits rose again to 0.73 s in the
  last minute of the run, and the backfill still had 290 to 340 s of records to derive five minutes after the reconnection. Neither was traced.
- **A storm collapsed the cluster.** No earlier run had tried one at 600 hosts. See [failure-storms.md](failure-storms.md).
- **Scale stops at 5M messages/s.** At 9.8M on 24 collectors the hosts are four times as busy as at the site's load, and their tiles are dearer to solve and to read. More hosts of the usual
  rate were not tried. Twelve collectors were no faster than eight at 5M, so the wait there is not bound by cores.
- **Windows at 5M** took 7 s on eight collectors at two a second, and 1.8 s on twelve at one a second. Not traced.

## The last builds

Seed 9703, four collectors, in this order. One machine lost a quarter of its processor time to other guests in the last two rows, and was not checked before.

| build | workload | failure p50 / p99, ms | note |
|---|---|--:|---|
| `7e81885` | `storm` | 4,009 / 9,024 | 417 of 491 refused |
| `90bc1ad` | `storm` | 4,007 / 9,024 | 486 of 491 refused |
| `7e81885` | `full` | 3,019 / 8,035 | 164 of 603 refused; 19 cores without queries |
| `ee04fbd` | `full` | 39 / 141 | 13 cores |
| `ee04fbd` | `full` | 45 / 141 | windows 665 / 1,189 ms; last message to answer 2.7 / 3.5 s |

The collapse on `full` is unexplained. That build lacked two later guards against overload, and the machines may have been slowed by other guests. The wait for fresh answers was 1.7 s
at the median on `90bc1ad`; the restarts of slow fresh queries ([skew-cost.md](skew-cost.md)) may have raised it. On three collectors, two windows a second took 4.0 s
at the median, against 0.87 s on `c85761f`. That regression was not traced.

## Runs that were spoiled

- Three replays started after their start time, so some or all agents were absent. With a third of them absent at 5M, half of the queries were refused, many after 9 s. That was not repeated.
- The executable was replaced during a run, and a restarted collector read decisions of an older, unreleased format. It gave complete, wrong answers for 63% of its queries.
  Records now carry their format, and a test pins it ([independent-check.md](independent-check.md)). The repeat with one build had no violation.

## A rehearsal of the live run

On 24 live machines of one core, `stated-cause` was 94.6%. The busiest machines were throttled for 10 to 30 ms in every 100 ms, so calls with a timeout of 40 ms expired in groups.
Of 73 errors, 66 had a timeout as their true origin, and most had a low confidence. Two kinds were fixed on this recording, which gave 96.2%: a reply that the tap saw just before the timeout, and the choice among
several late replies of one fanout. The large run gave the busiest 240 hosts two or four cores.

## Against the earlier commits

Capture files of 120 hosts, `GOMAXPROCS=8`, three alternating runs on an idle machine, in seconds. Each pair used a workload from the older commit's simulator.

| | `90afa06`, seed 9704 | `778cdb8` | `b682ab9`, seed 9705 | `550e215` |
|---|--:|--:|--:|--:|
| One failure | 0.15 to 0.18 | 0.16 to 0.19 | 0.61 to 0.70 | 0.21 |
| Two windows | 0.73 to 0.84 | 0.45 to 0.57 | 1.8 to 2.8 | 0.50 to 0.54 |
| 200 failures | 0.91 to 1.20 | 0.67 to 0.73 | 3.5 to 3.8 | 0.83 to 0.92 |
