# A fault schedule fails on starved cores

`TestPromisesHoldUnderFaults/isolated-disk-loss,agent-pause,bad-input,full-disk` fails when its processes lack processor time, on the previous release too (4 of 6 runs with six copies at once).
**This is not fixed.** Its limits, timing and seed are unchanged.

| Copies at once, on 8 shared cores | Load average of the machine | Failed |
|---|--:|--:|
| 4, beside the tests of the collector | 93 | 3 |
| 5 | 74 | 0 |
| 9, and then 7 | 102 | 16 |

**Two causes.** The `wrong-missing` violations were a mistake of the checker, which is [fixed](bug-reduced-answer-names-one-tile.md): the last 16 runs had none. The others are `availability`: queries that were reduced to their causes, or took 9 s.

With a log of each attempt, the order is this. A paused agent holds up the queries of 2 s. They resume together, with cold caches, while a collector is replaced.
Eight queries in progress on busy cores count as an overload, so the collector reduces them, and those of the next 5 s.

**Wrong guesses.** Several slow queries ended at one instant, so I suspected a timeout towards the killed collector, and then the sleep in `waitForArrival`. The attempts that I read had not taken that sleep, and dumps of the goroutines after 3 s showed them at different
reads and in the scheduler's queue. The profiles of 21 collectors had 21 s of processor time in 189 s: each got 11% of one core.

**Tried.** Without the rule of eight queries, `TestCausesReplaceRefusalsOnlyUnderOverload` fails with 3 of 400 queries refused, so it stays. I did not run the schedule with that build. It could not pass every run, since in 5 of the 16 a query took the whole 9 s.

The collector is really overloaded there, and does what the manual says; the checker allows that only during an injected overload. CI runs this test in a stage of its own.
A rule that tells a burst after a wait for agents from a standing overload would widen the margin, and has not been tried.
