# Baseline

The tag `baseline` is commit `b682ab9851247aba870ad69b32d4aa23ae918415`, the first in which the demo, the cluster and all tests
worked. It already held much of the solver tuning.

## With presolving

`kilnsim bench --seed 402 --query-rate 20 --kilntrace PATH` (60 hosts, 3 collectors) drove the baseline and `4bc3032` alternately,
three times each, on an otherwise idle 32-core AMD EPYC virtual machine. Cells are the median and the range.

| measure | baseline | `4bc3032` |
|---|---|---|
| right root cause within 1 s, of 194 | 191 (190-194) | 194 in each run |
| `exact` | 77.5% | 87.6% |
| failure wait, p50 | 10.8 ms (10.7-11.0) | 6.1 ms (6.0-6.4) |
| failure wait, p99 | 1,157 ms (939-1,289) | 12.9 ms (11.5-13.5) |
| failure wait with cold caches, p50 | 654 ms (629-693) | 127 ms (123-134) |
| 2,000 selected messages | 268 ms (263-524) | 161 ms (159-169) |
| the same, cold | 1,077 ms (1,012-1,259) | 296 ms (288-314) |
| 194 queries offline, CPU | 28.8 s (27.0-33.8) | 9.7 s (6.3-10.4) |
| import with the index and without presolving, packets/s per core | 203,000 (201,000-212,000) | 396,000 (395,000-405,000) |
| presolving, CPU beside 3.3 s of import | none | 13.9 s (13.9-14.7) |
| stored bytes per packet | 16.5 | 16.5 (16.5-17.0) |
| collector peak memory | 866 MiB (818-895) | 993 MiB (977-998) |

Both have every answer complete, no violation, and the same bytes from the cluster as from files. The cold rows show the gain
without presolving. Single changes were timed against the commit before them, not against the baseline; see
[presolve.md](presolve.md), [solver-speed.md](solver-speed.md), [decoding-speed.md](decoding-speed.md),
[observation-cost.md](observation-cost.md), [peer-calls.md](peer-calls.md), [stitching.md](stitching.md) and [ingest.md](ingest.md).

The same comparison on seed 403 with `00bdf18` gave a failure p99 of 1,198 ms (1,081-1,610) against 9.9 ms
(9.8-10.5), a cold median of 640 ms (613-676) against 131 ms (126-132), and 210,000 (203,000-216,000) against 387,000
(371,000-412,000) packets/s per core. `root-cause` rose from 98.2% to 99.5%, and `exact` from 84.7% to 94.6%.

From the files of 600 hosts, three alternating runs against `9938b24` took 31 s (27-34) before and 3.6 s (3.2-3.7) after for 200
failures, and 15 s (12-22) and 2.7 s (2.6-3.0) for two windows. Peak memory rose from 2.7 to 3.7 GiB.

## The first release

`kilnsim bench --seed 301` (60 hosts, 3 collectors) ran on it and on `4fd3f18` alternately, three times each, on an otherwise idle
32-core AMD EPYC virtual machine. Cells are the median and the range.

| measure | baseline | `4fd3f18` |
|---|---|---|
| `root-cause` | 100% of 197 | 100% of 197 |
| `exact` | 80.7% (146 of 181) | 80.1% (145 of 181) |
| failure wait, p50 | 10.3 ms (9.8-13.1) | 10.2 ms (9.7-10.4) |
| failure wait, p99 | 357 ms (307-371) | 214 ms (196-237) |
| failure wait with cold caches, p50 | 492 ms (488-529) | 334 ms (331-365) |
| 2,000 selected messages | 652 ms (637-706) | 446 ms (405-504) |
| the same, cold | 984 ms (928-1,099) | 610 ms (551-635) |
| 175 queries offline, CPU | 27.6 s (26.3-39.5) | 14.5 s (13.0-20.2) |
| ingest, packets/s per core | 493,000 (485,000-510,000) | 286,000 (284,000-287,000) |
| stored bytes per packet (pcap + zstd: 36.9) | 16.5 | 16.5 |
| collector peak memory | 773 MiB (734-785) | 1,073 MiB (979-1,100) |

Both have every answer complete, no violation, and the same bytes from the cluster as from files.

The two ingest figures are not comparable: the baseline's benchmark stopped before the search index was built, and the later one
counts it. Memory rose because the heap is now tuned for bursts of queries. The gains were not timed one change at a time against
this commit; [query-execution.md](query-execution.md) and [solver.md](solver.md) have the separate measurements that exist.

Tried afterwards and dropped: not consulting peers whose flows are continuous across a loss burst, and not consulting idle
neighbours. Answers were unchanged on three workloads, but so was the time of three cold offline queries at 600 hosts (1.56, 1.54 and
1.50 s). Either may still save requests between collectors, which was not measured.
