# Live runs and their ground truth

## Problem

Answers at 600 hosts had to be scored against the truth, with real capture, injected skew and burst loss, no identifier on the wire
and no test code in the product.

## Skew and loss

| option | outcome |
|---|---|
| Flags in the agent | Rejected: test code in a program for safety controllers. |
| Time namespaces | Rejected: they do not offset the wall clock. |
| Copy packets to a second interface after a delay | Not built: the copier's scheduling jitter would be as large as the 200 µs causal gaps. |
| Copy with `SO_TXTIME` into a veth pair | Chosen. Within one namespace the kernel keeps the chosen time as the receive timestamp, so the truth knows every capture time exactly. |

The copier reads a ring in blocks, so its copies are up to a block timeout old. Every tap clock therefore leads by 400 ms.

## Truth

Ten minutes at full load are 900 million messages, so logs stay on their hosts, at 32 bytes for each end of a message, and the load
generator walks from host to host. Messages are joined by flow and stream offset. `TCP_REPAIR` could give the absolute sequence number,
but the tap sees the SYN anyway. Joining and scoring 96 answers on 610 machines took about a second.

## CPU cost of a host

Measured on 19 one-core virtual machines, at a mean of 2,500 messages/s each.

| variant | share of a core, by host |
|---|---|
| Event loop under `SCHED_FIFO` | 9% to 87%, and only 90% of the load was offered. The likely cause is the Go runtime spinning on a thread of lower priority. Removed. |
| `nice -n -10`, sleeping in an ordinary system call | 11% to 24% |
| The same, sleeping in a raw system call, so that the runtime's monitor thread stays asleep | 9% to 22% |

The user-space network tunnel took about as much again. Hosts up to 4.8 times the mean rate would not fit one core, so the busiest
quarter of the large run got two or four.

## The first large run: solving on demand

The application offered its 1.5M messages/s at the first attempt, and ingest kept up throughout. Queries did not.

| setting | result |
|---|---|
| 20 queries/s, 64 admitted per collector, 138 ms skew | Collapse: 1,801 of 1,895 ran into the 9 s deadline, with a fifth of the CPU idle. |
| 4 admitted per collector, and a bound on each query's tiles in progress; 12 queries/s | 49 of 144 refused; median 7.3 s. The two changes were not measured apart. |
| The same at 4 queries/s | All 58 complete; median 3.4 s. |
| The same at 1.5 queries/s | Median 2.1 s. |
| 4 queries/s after synchronizing the clocks | Median 2 to 3 s at first, then mostly refusals; see [its figures](#its-figures). |
| Caching peer exchanges and batching for 500 µs instead of 100, at 2 queries/s | No gain shown: median 2.8 s against 2.6 s, over 31 queries each. |

Two guesses were wrong. The machines' clocks were expected to agree within tens of milliseconds; they spread over 138 ms, beyond the
20 ms within which stitching joins two ends with one lookup. And the solver was expected to be the bottleneck; it was 10% to 12% of the
collectors' CPU time, and decoding was 16% to 23%. Extrapolated from one collector's counters, a query made about 4,400 task batches and 700 reads from
peers. That is nearly free on loopback, and slow at 3 ms a round trip.

Real timing also costs accuracy. The profile is simulated, while the live hosts compete with a tunnel for their cores. In an 18-host
rehearsal `root-cause` was 94% to 97% but `exact` only 21%, mostly from exchanges of equal calls without fields (`ReadPoint`, `ReadAxleCount`).
A profile taken from a live test environment was not tried.

### Its figures

```
kilnsim prepare --hosts 600 --seed 77 --addresses addresses.txt --output site
kilnsim load --site site/site.json --duration 10m --query-rate 4 --window-interval 4m --freshness-interval 5s ...
```

The hardware was 623 shared virtual machines: 610 for the application (460 with one core; the busiest 130 with two and 20 with four),
12 collectors and the load generator with 8 cores each. Traffic used mutual TLS, and went through a user-space tunnel with a round trip of
about 3 ms that took half a core on each collector. Processor speeds differ by up to a factor of two. The clocks were synchronized once,
before the run. The catalog leader's machine was destroyed after five and a half minutes. This is one run, of commit `94cfce6`
with admission fixed at four queries per collector.

**Ingest held, and no answer had a violation. Every target for waits was missed, at a fifth of the intended 20 queries/s.**

| measure | result | target |
|---|---|---|
| offered load | 1,494,000 messages/s, 33.4% hidden; 2,339,000 packets/s; tap loss 0.49% | 1,500,000 |
| skew, with the error of measuring it | 9 ms at the start, drifting to 34 ms | 5 ms |
| right root cause within 1 s | **2.9%** of 2,407 failure queries | 98% |
| failure answers | 1,008 complete, none partial, **1,399 refused** | all complete |
| failure wait, p50 / p99 | **9.0 / 9.2 s**, which is the deadline | p99 250 ms |
| in the 70 s around the collector's destruction | 243 of 273 refused; p99 9.8 s; two waits of 15 and 17 s, resends included | p99 2 s |
| complete answers with the right root cause | 96.6% | 98% |
| complete answers that are exact | 44% | 88% of traces |
| wrong at confidence 0.99 or more | 0.03% of 156,236 steps; 3 of 239 traces | 0.5%; 1% |
| windows | both refused at 9 s | p99 1 s |
| last packet to complete answer | p50 12 s; 21 of 120 not within 30 s | p99 3 s |
| violations, in 2,529 answers | 0 | 0 |
| ingest alone, with TLS, three copies and the index (one 2 s sample) | 1.3 cores per collector: 151,000 packets/s per core | 400,000 |
| agent at 4,600 packets/s (one host, 10 s) | 1.3% of a core, 39 MiB | 2%, 64 MiB |
| peak memory of a collector | 3.1 GiB | 4 GiB |

In the first minute every answer was complete, with a median of 2 to 3 s. Refusals dominated from the fourth minute on, when one collector's machine
was seen to lose 41% of its CPU time to other guests. They did not subside, and their cause was not isolated. A failure query costs about 7 CPU seconds and
thousands of requests between collectors, and it involves every collector, so the slowest one sets its wait.

Afterwards commit `a3682f0` ran for 15 s at each of two rates, on the remaining 11 collectors:

| queries/s | complete | refused | wait, p50 / p99 | violations |
|---|---|---|---|---|
| 2 | 31 | 0 | 2.6 / 5.4 s | 0 |
| 20 | 136 | 200 | 4.0 / 9.0 s | 0 |

### Collector count and imported captures

```
kilnsim simulate --seed 41 --hosts 600 --duration 10s --queries 100 --output work
kilntrace agent --host HOST --read work/captures/HOST.pcap ...    # 24 at once on each of 11 machines
kilnsim bench queries work --collectors ... --credentials reader.pem
```

The machines, all with 8 cores, and the network were as above. Each row is one run of commit `e3347f7` on an empty cluster. The import rate counts
from the first agent's start to the last one's exit, and excludes indexing. Queries were then sent one at a time: the first 30 failures
(100 on 12 collectors with 600 hosts) and two windows. All failure answers were complete, with the right root cause and no violation.

| workload | collectors | import, packets/s | times real time | failure p50 / max | slower window |
|---|---|---|---|---|---|
| 600 hosts, 1.5M messages/s | 3 | 2.9M | 1.3 | 0.84 / 2.2 s | not complete at 9 s |
| | 6 | 3.5M | 1.6 | 0.78 / 1.9 s | 4.6 s |
| | 12 | 5.6M | 2.5 | 0.52 / 2.1 s | 3.4 s |
| | 24 | 3.8M | 1.7 | 0.93 / 2.3 s | 2.9 s |
| `--scenario nothing-hidden --duration 8s` | 12 | 6.3M | 1.9 | | |
| `--hosts 1000 --host-rate 5000 --duration 6s` (5M messages/s) | 12 | 7.6M | 1.0 | 1.03 / 2.7 s | not complete at 9 s |

The imports last only 4 to 8 s, in which every agent starts, registers and shakes hands with every collector, so the rates are lower bounds;
the sustained saturation rate was not measured. More collectors speed up windows, but not a single failure query.

## Rehearsing without 600 machines

A live run holds about 870 cores, and takes 11 minutes to start, so the budget allowed one. A rehearsal needed the same ingest from fewer.

| option | outcome |
|---|---|
| Import, then query | Rejected: it hides the cost of following live data, and the competition between ingest and queries. |
| Several live hosts on a machine | Not tried: the application and its tunnel would still take over 200 cores. |
| Simulate with a start time shortly ahead | Rejected: one second of 600 hosts takes 14 s to simulate, and the files would serve one run. |
| The product's live agent on a tap that reads a file and shifts its times | Chosen. The 600 agents take five cores. Scoring uses no times, so only the queries are shifted. |

Small runs found two defects before the large one. On 24 live machines every failure query had the wrong answer, because the agent's new
handling of clock steps replaced the taps' leading timestamps. And the load generator did not ask for compression, so windows took 0.6 to
2.2 s for 35 MB; with it, and with other changes, 16 unscored windows under the same load took 0.46 to 1.45 s.

The replay predicted the median (48 ms against 59 ms live) but not the tail (148 ms against 425 ms) or the root causes (99.8% against 97.9%).
It also missed the effect of a collector's death: destroying one after 19 s of replay gave a p99 of 340 ms and no skipped tile.
Forty seconds of history nearly fit the query caches, and the collectors used 37 cores for the replay but 46 for the live traffic.

## Where to solve, measured on separate machines

Commit `156002f`, 12 collectors, the 40 s replay at 20 queries/s, one run each. All had at least 99.8% right within 1 s.

| collector flags | failure p50 / p99 | slower window | cores used |
|---|---|---|---|
| `--presolve all` | 48 / 148 ms | 0.9 s | 37 |
| `--presolve failures` | 110 / 333 ms | 1.1 s | 35 |
| `--presolve none` | 158 / 436 ms | 1.0 s | 26 |
| `--presolve none --compute-locally` | 266 / 867 ms | 5.7 s | 33, and twice the network traffic |

The short history flatters the last three, since most queries find tiles that another has solved. With empty caches and no ingest,
`--presolve none` took 520 / 1,354 ms (commit `10cbb8a`). A second run of the first row, with a window every 2 s on one collector, took 59 / 390 ms.

## The second large run: solving at ingest

`docs/benchmarks.md` of commit `90afa06` has the figures, of commit `b50413d`; their replays are of `156002f`.
The share right within 1 s rose from 2.9% at 4 queries/s to 97.7% at 20. Of the 275 misses, 248 were wrong or partial, and 27 only late.

| observation | likely cause, not confirmed |
|---|---|
| After the death the median stayed at 160 ms instead of 56 ms, and 12% of the tiles were skipped with 2.4 cores idle on each collector. | Presolving yields cores while queries solve. Queries for the dead collector's tiles solve, presolving falls behind and skips tiles, and those make more queries solve. |
| `kilntrace_search_queued_blocks` rose from 2 to 64 on every collector. | A block of 10 s takes at least as long to build. The indexer then takes only recent blocks, and each is queued again for its open calls. |
| The skew was 12 to 24 ms despite chrony, which held 6 ms on 24 machines. | It is the range of 600 readings through loaded tunnels, so part of it is the error of measuring. |

Repair copied 307,000 segments within about 20 s of the death. Scoring 12,563 answers (4 GB) took two minutes, for which all hosts must stay up.

The paced replay of 5M messages/s ran twice on 12 collectors, with 32 of 32 and 37 of 38 answers partial. The replay machines spent half of
their CPU time in the kernel. Page faults and disk reads were suspected, but a smaller heap and a warm page cache did not help.

## The third large run: deltas and decisions

Commit `90bc1ad`, unused seed 9701; `docs/benchmarks.md` has the figures. The hosts had 876 cores: four each for the busiest 8, two for the next 232 and the ten client hosts, and one for the rest.

```
kilnsim load --site site/site.json --duration 15m --report-interval 30s --window-interval 30s --freshness-interval 5s --absent-hosts ... --compare 16 ...
```

We ran it although the replays of a storm, a flood and a backlog still missed their targets ([peak-faults.md](peak-faults.md)), because its own events had held in replays.

| period | queries | failure p50 / p99, ms | right within 1 s, lacking only stopped agents | exact queries |
|---|--:|--:|--:|--:|
| Before any fault | 4,445 | 56 / 174 | 99.2% | 70% |
| The minute of the restart | 1,242 | 71 / 570 | 96.9%; 28 failed | 70% |
| Until the agents stop | 2,384 | 58 / 153 | 99.3% | 74% |
| Six agents stopped | 3,638 | 58 / 229 | 98.8% | 63% |
| The minute of the destruction | 1,204 | 94 / 432 | 98.9% | 56% |
| Afterwards | 4,961 | 77 / 375 | 98.6% | 43% |

- The passes recovered from the death, unlike in the second run: the median was back at about 60 ms once repair had ended, after three minutes.
- Queries about the time of the stopped agents are slower. The p99 by 30 s rose from about 150 to 250 ms as their share grew. The cause was not traced.
- Of the 3,566 queries about that time, 1,146 had a trace on a stopped host, and 2,732 were partial.
- The most frequent true origins of wrong causes were timeouts of `QueryRoute` (91), `CheckSection` (81) and `ReadPoint` (56).
