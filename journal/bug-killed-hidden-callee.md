# 18.1: the caller of a killed hidden callee was the confident cause

**Found by** an independent tester (a model) of the solver, with `solver-killed-optional-callee-blames-caller`. A quarter of the requests reach the callee, and the caller fails 2% by itself.
153 of 232 aborted calls were the caller's own failure at 0.99 or more.

**Causes.**

1. A downtime had to outweigh a prior of 14 bits against a usual failure share of at least 10%, from 32 neighbors. The rival, a burst of the caller's own faults, needed no evidence:
   `Window.FaultScore` raises those faults to whatever the window shows.
2. The neighbors came from the visible 750 ms, which hold none at a low rate.

**Fix.** If the profile has failures of that request, and the reply has no code of a profiled fault, a hidden callee's downtime is also weighed against the best-fitting burst, from the
profiled share, and gets a quarter of its odds. The neighbors are 32 on each side. If every request of a handler with a hidden call fails in the window, the tiles of up to eight
directly preceding failures are added.

Aborted calls that are the caller's failure at 0.99 or more, in variants of the case:

| share of the requests; requests a second | before | odds 1/32 | 1/8 | 1/8, prior raised by 4 bits | **1/4, prior raised** |
|---|--:|--:|--:|--:|--:|
| 0.25; 100 (232 calls) | 153 | 15 | 0 | 0 | 0 |
| 0.25; 400 (953) | 701 | 175 | 72 | 60 | 15 |
| 0.1; 100 (82) | 76 | 48 | 46 | 22 | 20 |
| 0.25; 20 (54) | 40 | 16 | 12 | | 4 |
| 0.5; 10 (47) | 25 | 11 | 11 | | 6 |
| 1; 1.5 (17) | 6 | 0 | 0 | | 1 |

## Not kept

| attempt | result |
|---|---|
| Read 16 earlier requests for any such failure of a handler with few | 1 of 54 and 3 of 47 in the rows above. Ordinary failures then depended on distant time that no answer names (`TestRemovedRangeIsNamedOrIrrelevant`). |
| The same rival where the profile has no failure | The abort displaced a failure reply that the structure states. |
| The same rival for a call that a local firewall rejects | Three failures in a row gave an unsent call. |
| The durations of the successful requests, which show that none reaches the callee any more | Not built. Those runs are quiet, so no tile solves them. It is the evidence that could make the callee the stated cause. |

**Tests.** `TestCallerOfAKilledHiddenCalleeIsNoConfidentCause` failed in three rows before. With a healthy callee each of its refusals stays confident. The case and its control hold.

**Cost.** On the tuning storms (101100 to 101109), the wider variant took confident causes of random applications from 1,435 to 1,428 and right ones from 2,594 to 2,595.
A failure without a visible success before it reads back to the previous request of its handler, for at most 8 s or 2,000 events.

## Few requests reach the callee, or an event reports the failure

**Causes.** With a twentieth of the requests, 64 neighbors hold about three aborted calls, as many as a healthy window can. And only a failure reply had neighbors.

**Fix.** `FailureTally` counts the runs and failures of the handler, tile by tile into the past, as a sequential test of a downtime against the profile. The tiles are added only from a likelihood ratio of 10 bits,
so an ordinary failure still depends on no distant time. That replaces the search for consecutive failures. The neighbors are up to 512 on each side, stored as the gaps between failures.
For a failure event, the outcomes of the neighbors come from the times alone: each event goes to the latest trigger before it, and those of a timer lie one period apart (`failure_events.go`).
No path raises a caller's own failure events in a burst, so the abort gets at most a quarter of their profiled odds. It is then a candidate, and a lasting fault of the caller stays the stated cause.

Aborted calls that are the caller's failure at 0.99 or more, in the same variants (10 s of downtime):

| share of the requests; requests a second | before | after |
|---|--:|--:|
| 0.25; 100 (232 calls) | 0 | 0 |
| 0.25; 400 (953) | 15 | 5 |
| 0.1; 100 (82) | 20 | 12 |
| 0.05; 100 (47) | 32 | 8 |
| 0.25; 20 (54) | 4 | 1 |
| 0.5; 10 (47) | 6 | 3 |
| 1; 1.5 (17) | 1 | 1 |

Without the kill, 164 of the 167 own failures of those variants are confident, before and after.

A wrong guess: that the period of a timer is known to 10 ms. The model has it from a histogram, so the tolerance is an eighth of it.

**Tests.** `TestKilledHiddenCalleeIsACandidateOfAFailureEvent` failed in its four rows with a kill, and the row `a twentieth reach it for 15 s` with 97 of 100.

**Cost.** An uncoded prompt failure of a handler with a rarely reached hidden callee reads back for up to 8 s or 2,000 events, until the successes refute a downtime.

**Left.** The callee is only a candidate, so the incident is still `failing` for the caller. The first failures of a downtime stay confident: up to then, and for the 750 ms that a tile may read ahead, the outcomes
are those of healthy traffic (the expected failure, with 9 of 21). The durations of the successes could halve that number; that was not built. A failure event gets the candidate only if over about a tenth of the runs reach the callee.
