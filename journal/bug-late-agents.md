# The time that late agents deliver has no deltas

**Found** in the runs on separate machines (time-table-of-revision-6.md): with half of the agents up to 50 s late, 87 to 94% of the queries were refused.

## Cause

The passes skip to the watermark when it jumps, and leave the time between to the backfill. That waits until its whole block of 16 s is settled, and gets only idle cores. A query of that time has hundreds of tiles parsed, so a few of them
leave no core idle, and the state lasts as long as people ask.

## Fix

`completeDemandedDeltas` derives the deltas of all hosts for the slots of the last ten minutes that a watermark has jumped over, or whose deltas a query has lacked, the latter first. It precedes all decisions and follows late live deltas.
Older time stays with the backfill, since one query of it would cost the deltas of the whole site.

That order was not enough. The queries' exchanges have the most urgent priority on other collectors, so a steady load of queries that all time out still took every core. Two more changes end that:

- `checkUnderived` refuses a query at once if a quarter of the hosts lack the deltas of its time, and it would compete with others on busy cores. A lone query runs as before.
- All collectors derive the same slot together, by the positions in their exchanges, and the backfill and the skipped decisions pause meanwhile. Otherwise an owner parses a tile again for each collector.

Seed 110003, a storm of 64 hosts at 1,500 messages/s for 32 s, on three collectors with one processor and a cache of 128 MiB each. Half of the agents were stopped from 5 to 22 s, and six queries a second asked about that time from 26 s on.
The three builds ran once, at the same time, at a load average near 50 on 32 cores.

| Build | Complete of 60: in the first 40 s; the next 10; the next 10 |
|---|--:|
| The order alone | 0; 0; 0 |
| With the refusal, and a pause for this collector's own visits | 0; 1; 10 |
| With the common slot | 0; 5; 44 |

With 150 hosts at 2,500 messages/s on six processors, the order alone refused all queries for 80 s. The other builds had their first complete answers after 50 to 70 s, and under 10% by the end. **So the collapse ends, but slowly:** a slot costs
two to five times its live work, since its searches reach into time whose tiles have left the cache. It was not run at 600 hosts. With 40 hosts and a lighter load (seed 110002), the order alone raised the complete answers from 44 and 28 of 160 to 77 and 70,
and gave 31 and 26 in two later runs of variants on a busier machine.

Tests: `TestQueryOfUnderivedTimeIsRefusedOnlyAmongOthersOnBusyCores`, `TestSlotAwaitsDeltasWhileAQuarterOfTheHostsLackThem`, `TestDeltasThatLateAgentsDeliverAtOncePrecedeHotDecisions`, and `TestAbsentDeltasOfQueriedTimePrecedeHotDecisions`, which was an expected failure.

**Cost.** While it runs, live decisions wait, and may be skipped. The decisions of that time later parse its tiles again.

## Two hosts whose clocks are behind

An independent tester (a model) read in `holdPasses` that they delay the whole site, and `TestTwoHostsWhoseClocksAreBehindHoldNoOtherPass` confirmed it. The watermarks do not tell a wrong clock from a late agent. So the number of hosts that
hold no others is now two and one in 64, instead of one and one in 200: 11 of 600 instead of 4. Their peers still wait up to 30 s each. More hosts with a wrong clock still delay all.
