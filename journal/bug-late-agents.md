# The time that late agents deliver has no deltas

**Found** in the runs on separate machines (time-table-of-revision-6.md): with half of the agents up to 50 s late, 87 to 94% of the queries were refused.

## Cause

The passes skip to the watermark when it jumps, and leave the time between to the backfill. That waits until its whole block of 16 s is settled, and gets only idle cores. A query of that time has hundreds of tiles parsed, so a few of them
leave no core idle, and the state lasts as long as people ask.

## Fix

`completeDemandedDeltas` derives the deltas of all hosts for the slots of the last ten minutes that a watermark has jumped over, or whose deltas a query has lacked, the latter first. It precedes all decisions and follows late live deltas.
Older time stays with the backfill, since one query of it would cost the deltas of the whole site.

Tests: `TestDeltasThatLateAgentsDeliverAtOncePrecedeHotDecisions`, and `TestAbsentDeltasOfQueriedTimePrecedeHotDecisions`, which was an expected failure.

**Cost.** While it runs, live decisions wait, and may be skipped. The decisions of that time later parse its tiles again.

## Two hosts whose clocks are behind

An independent tester (a model) read in `holdPasses` that they delay the whole site, and `TestTwoHostsWhoseClocksAreBehindHoldNoOtherPass` confirmed it. The watermarks do not tell a wrong clock from a late agent. So the number of hosts that
hold no others is now two and one in 64, instead of one and one in 200: 11 of 600 instead of 4. Their peers still wait up to 30 s each. More hosts with a wrong clock still delay all.
