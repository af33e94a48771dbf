# Baseline

The tag `baseline` is commit `b682ab9851247aba870ad69b32d4aa23ae918415`, the first in which the demo, the cluster and all tests
worked. It already held much of the solver tuning.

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
