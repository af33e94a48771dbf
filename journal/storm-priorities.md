# The order of work in a storm

## Problem

In a storm of 600 hosts on 24 cores, 3% of the queries got their cause within 1 s, and half were refused. The diagnosis had been that shedding leaves queries too little processor time.
A miniature reproduces it: 150 hosts, three collectors of two cores and 512 MiB of cache, 5 queries a second.

Tuned on signalling `storm`, seed 70110 (the miniature) and 70111 (600 hosts in one process). Other jobs kept the machine at a load average of 40 to 60.

## What a cause costs

At 600 hosts, in one process, deltas take 8.3 cores and decisions 16.6. Six hosts take 5.9 of those, and the hottest 2.9. A quarter of the queries read each of the six.
With all records, a cause-only query takes 103 CPU ms (median 28), and a whole trace 186 (median 90). Each absent decision adds the time to solve its tile:

| Decisions of the N hosts with the most failures | Their cores | Added CPU ms of a cause: median; mean | Cores for 20 causes a second | Sum |
|--:|--:|--:|--:|--:|
| 0 | 0 | 106; 1,768 | 37.4 | 37.4 |
| 3 | 4.3 | 103; 493 | 11.9 | 16.2 |
| 10 | 6.4 | 88; 205 | 6.2 | 12.6 |
| 40 | 7.6 | 51; 139 | 4.8 | 12.4 |
| 160 | 11.1 | 12; 57 | 3.2 | 14.3 |
| 600 | 16.6 | 0; 0 | 2.1 | 18.7 |

Deltas and uploads leave about 12 of the 24 cores. So deltas alone cannot carry the queries, and everything fits only if the hottest hosts are solved without fail.

They were not. All passes lagged together, and a hot host could lag 2.5 s more than the coldest before it skipped. Its tiles take longest and ran one at a time, so it used that up:
its slots were skipped while those of 100 other hosts were solved.

## Each change

One run of 72 queries each, in this order. The speed of the machine varied between the rows, so only large differences count. A *cause* is a right one within 1 s, also in a partial answer.

| Change | Miniature | Complete and right within 1 s | Causes | Refused |
|---|---|--:|--:|--:|
| Before | 2 × 3 cores | 54% | 58% | 2 |
| Under overload, decisions are due in the order of their hosts' failures, and the tiles of a hot host stay concurrent | | 89% | 89% | 0 |
| The solver of a pass yields its core to small queries every 3 ms | | 97% | 97% | 0 |
| Before | 3 × 2 cores | 3% | 7% | 4 |
| Both changes above | | 17% | 28% | 0 |
| Together: late deltas preempt decisions; a query's task of over 50 ms yields to other queries; shedding alone does not limit small queries | | 60% | 60% | 0 |
| Steady queries beyond their share follow their causes first, and expand them until 0.8 s if credit remains | | 61% | 92% | 0 |

[shedding.md](shedding.md) had dropped the order by failures, since it solves some slots in part. That wastes work only on the few hosts at the margin.

## On another seed

Seed 70112 is a milder storm, or the machine was faster. Three collectors of two cores; the first two rows alternated, and the third ran later. None refused a query or had a violation.

| Build | Complete and right within 1 s | Causes | p50, ms |
|---|---|---|---|
| Before | 96%, 86%, 96% | the same | 142, 403, 158 |
| All changes above | 64%, 69%, 81% | 94%, 96%, 96% | 290, 227, 217 |
| Causes go first only after whole traces took over 0.8 s; paused tasks are bounded | 63%, 72%, 96% | 93%, 93%, 96% | 266, 267, 241 |

So where the old order sufficed, the new one gives fewer complete answers, and the last change has not clearly ended that. With two collectors of two cores, one run each, the three builds had 33%, 88% and 75% causes,
and 13%, 31% and 11% complete answers. On three cores at 15 queries a second, both new builds refused over 80%.

## At 600 hosts

The miniature did not predict the full size. Seed 70900, three runs alternating with `0770c182`, on an idle machine, before the last row above:

| | `0770c182` | With the changes |
|---|---|---|
| Complete and right within 1 s | 0%, 5.6%, 1.8% | 1.0%, 1.8%, 2.0% |
| Causes | the same | 6.6%, 9.4%, 11.0% |
| Refused, of 392 | 382, 240, 290 | 290, 285, 216 |
| Largest collector, GiB | 3.7 to 4.1 | 6.4 to 7.6 |

Nearly all queries through the busiest host were refused. The probable cause of the memory is that each paused solve let another start: in `TestPausedTasksAreBounded`, 100 were in progress on 4 cores. At most one task for each core
now yields, among queries and among passes. The miniature's hot tiles are too small to show that memory, with or without the bound.

## Dropped

| Attempt | Result |
|---|---|
| Report skipped tiles as time of the passes, so that the balancer sees which saturated collector lacks most | The owner of the hottest host lost 5 of 50 hosts, and only after 28 s. That run had 56% causes, as that owner still skipped the host. |
| That, and the solving time of hot hosts as a part of their load | That owner went from 51 to 38 and 47 hosts. Two runs had 82% and 96% causes, against 92% and 96%, and a move lost some deltas. |
| No timing tests in a cause-only query (measured only) | 80 instead of 103 CPU ms, although they are 45% of the profile: the trace needs most of their tiles too. It would change confidences. |

## Open

- The balancer counts packets, and saturated collectors all seem equally fast. The owner of the hottest host therefore keeps a full share of other hosts, and skips hot decisions while others solve cold ones.
  That decides the worst runs of the miniature, and may decide the full size.
- No work was removed from the passes. The solver's profile is flat: lattices take 55%, and no function over 5%.
