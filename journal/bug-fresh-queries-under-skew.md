# Fresh queries under skew are refused more often than in `7b392ee0`

**Found** by a rerun of the case `known-06`: three collectors on one core, and half of 22 hosts 1.9 s off.

## Cause

A log of each attempt of each query, and counts of the computed results by stage and outcome, showed that both builds were overloaded by waste, and that only the admission differed.
With three free cores, 12 hosts still had a median of 5.9 s and 23 to 25 complete answers of 120. Without skew they have 0.9 s and 115.

| What a query waited or paid for | Fix |
|---|---|
| `findEvent` read as far after a probe as the other end lay before it, and each of those tiles read one skew further in its peers' taps. A query chased the watermarks to 6.7 s after its window, in about 20 attempts. | `findOtherEnd` first looks where the offset of earlier packets puts the message. |
| A join compared the peer's tile with the host's tile of the same number, and estimated a clock there. That is one skew later, and reads another skew ahead. | `compareTile` starts at the shift of the tile that is being joined. |
| The wide search for the clock read 15 tiles of the peer in each attempt. | It starts at the result of an earlier slot, in one batch. |
| After a read had failed at a watermark, the join went on, and searched every segment as missed: 1.8 of 23 s. | `Context.HasError`. |
| A query waited only until 2.5 s after its window, derived results that no other could use, and restarted. | Hosts that a lookup has found skewed are awaited one skew longer. |
| Each attempt awaited one more tile. | A batch names its latest tile, and a query pauses for twice the duration of its attempt. |
| **The regression:** `startSlowQuery` added all attempts that had ended at a watermark to the cost of one answer, although the queries and passes share those tiles. | Such an attempt ends a sample of the cost. |

The changes were added in the order of these rows, on seed 31 with 12 hosts, one run each at load averages of 45 to 120:

| Build | Refused of 120, on one core | Complete and median, on three free cores |
|---|--:|--:|
| `7b392ee0`; `9cb19daf` | 14, 29; 78, 61, 80 | |
| The shift in `compareTile`, for clocks with a latency | 52 | |
| No work after an error | 41 | |
| The wide search starts at the earlier result | 40 | 23 to 25; 2.1 to 5.9 s |
| `findOtherEnd`, for offsets with a round trip | 40 | 26; 5.9 s |
| It comes first for a skewed host; the longer wait; the pause | 23 | 27; 4.0 s |
| The shift for every clock | 25 | 32; 3.9 s |
| One-way offsets too, one for each slot; the admission | 16 | 117; 2.5 s |
| A batch names its latest tile | 1, 1 | |

On unused seed 120001 with 12 hosts on one core, in three simultaneous pairs of runs, `9cb19daf` refused 46, 48 and 46, with 15 to 17 complete answers. The fix refused 2, 0 and 0, with 114 to 120, and a median of 2.8 to 3.1 s.
**The case itself, with 22 hosts, still fails** (118 refused at a load average of 60): skew still adds about a quarter to the collectors' time, since a skewed pair is compared by packets instead of runs. `known-19` is unchanged, with 9 to 10.5 CPU s on 100 hosts.

Tests: `TestQueryUnderSkewAwaitsOnlyOneSkew` (14 of 16 queries awaited more before, none now) and `TestAttemptsThatAwaitAgentsAreNoCostOfAnAnswer` (11 of 60 refused before). Seeds 31 and 110001 were used for tuning.

**Wrong guesses.** That the measured offset proves which datagram is the copy: equal datagrams beside a hole falsify it (`TestSkewedDatagramsBesideMissingRanges…`), so a datagram needs covered time without a repetition before it.
That any join may use its shift: a generated wire variant (seed 116469) had a datagram recovered twice, since the tile at the peer's time preceded all traffic and dated it without a clock
(`TestDatagramMissedInTheFirstTrafficUnderSkewIsRecoveredOnce`). That the prefetch around a skew costs much: without it, two runs had 0 and 3 refusals.

**Cost.** A fresh query that reaches a skewed host waits up to 4.6 s instead of 2.5 s. A message that is not within a tile of its probe costs one measurement of the offset for each pair and slot.

## Earlier variants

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

## A regression: the order of searches changed an answer

An independent tester (a model) of the last fixes showed that a `complete` answer depended on earlier queries, in 17 of 50 generated cases. If a datagram repeats after about the skew, the search near the probe and that at the offset find different events, and `skewedTiles` chose between them.
Datagrams are now always searched near the probe first. That is stable, but joins such a datagram with its repetition, as before (5.5). Searching at the offset first would join it rightly, but would make every healthy lookup measure a clock; it was not built.
`TestJoinOfARepeatedDatagramUnderSkewIgnoresEarlierQueries` failed without the fix, and the tester's script now holds.

## A second regression: a repetition falsified the offset

The same tester showed that with a period of 2.5 s and a skew of 0.5 s, 3 of 8 `complete` answers lost the callee's half. The search for an earlier repetition covered only 2.1 s, and so missed the true copy.

| Option | Result |
|---|---|
| Search twice as far for a repetition. | Chosen. None of 940 generated answers that `9cb19daf` has right is wrong. **14 with a period near the skew stay `complete` and split, where it was `partial`** (5.5). |
| Never search a datagram at the offset. | All answers as at `9cb19daf`, which also loses about 170 joins of 500. 12 of 16 fresh queries await too long again. |
| Run `nameWrappedSkew` after a search at the offset. | 12 of 16 await too long. |

`TestPeriodicDatagramsUnderSkewKeepBothEnds` failed without it. The tester's script holds. Its expected failure also shows without the search at the offset, so the 14 have no test of their own.
