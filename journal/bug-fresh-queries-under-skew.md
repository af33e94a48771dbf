# Fresh queries under skew are refused more often than in `7b392ee0`

**Found** by a rerun of the case `known-06`: three collectors on one core, and half of 22 hosts 1.9 s off. **Open.**

## Variants

Each variant undoes one change of `3b54a602`. Nine to twelve runs shared a machine, each with its collectors pinned to one core, at load averages of 50 to 130 on 32 cores. The cells are refusals of 120 queries, one number a run,
with seed 31. With 22 hosts every build is overloaded, so smaller sites were run too. Two batches at load averages over 240 are left out; their collectors got 9 to 44 s of processor time, instead of 41 to 49 s.

| Build | 22 hosts | 16 | 13 | 12 |
|---|---|---|---|---|
| `7b392ee0` | 110, 67, 88, 116, 65, 119, 56 | 52 | 5, 16, 26, 8, 63, 13 | 12, 8, 5 |
| `3b54a602` | 108, 114, 103, 100, 114, 110, 107 | 81 | 82, 42, 80, 55, 52 | 67, 62, 73 |
| A: no refusal at `decisionTime` | 106 | 50 | | 19, 44, 59 |
| B: no decision for an attempt near the watermarks | 113, 112, 107 | | 5, 63, 45, 80, 28, 50 | |
| No decision for a provisional attempt | | | 33, 70, 45 | |

| Further variant | 22 hosts, alone | 16, with A | 13, with B |
|---|---|---|---|
| `maxEssentialLag` of 5 s | 112 | 86 | 57, 17 |
| No postponement | 101, 100 | 78 | 78, 83 |
| `IsShedding` counts all passes | 103, 109 | 93 | 75, 51 |
| No skip handlers, so no preliminary entries from the passes | 106 | 86 | 65, 75, also without the queue |
| No queue of skipped slots | 105 | 61 | |
| `minHotSolveTime` makes no host hot | 96, 105 | 48 | 20, 49 |
| That, and the lag of 5 s | | | 23, 44, 33 |
| All six, and A | 106 | 48 | |

## What they show

- The regression is real, and clearest with 12 or 13 hosts. One run of the case decides nothing.
- With 12 hosts, three quarters of the refusals come from `startSlowQuery`. It takes the time between answers for the cost of each, although fresh queries probably wait for the same tiles. Without it, many
  of those queries are refused by the queues or time out instead, so it is at most part of the cause.
- B has a median of 48 with 13 hosts, against 55, which is within the spread, and gains nothing with 22. It also gives up the refusal within a second for all fresh queries, which was not measured in a storm.
- Undoing the postponement, the narrower `IsShedding` or the preliminary entries gains nothing.
- The best lead is B with the shorter lag and fewer hot hosts. `minHotSolveTime` is compared with elapsed time, which a shared core inflates. Three runs do not establish it.
- In one profile each, deltas took 30% of the time in `7b392ee0` and 33% afterwards, and `findLatestClock` 19% and 25%. No variant undid the changes of the engine.
