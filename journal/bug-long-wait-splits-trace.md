# A profiled wait of seconds after an event splits its trace

**Found by** an independent tester (a model) of the operator's tools (`operator-profiled-wait-splits-trace`). `170a731` has it.

**How it showed.** The handler of an event waits 15 s before its call, as in its profile. The call and the failure after it were `unmodeled` traces of their own.

**Cause.** The backward search added every tile that it passed to the problem, and ended at 48 tiles, or 12 s. It also ended at the 16 latest possible causes, so a wait of 3 s was enough at 20 requests a second.

**Fix.** For a cause with a profiled delay of about 250 ms or more, `infer/long_wait.go` searches its whole reach. It ranks the candidates by the field values that they share with the message, then by their delay.
Only the tiles of the best 16 join the problem.

| wait | requests a second | whole traces before | with the fix |
|---|--:|--:|--:|
| 3 s | 20 | 12 of 553 | 553 |
| 15 s | 20 | 0 of 553 | 553 |
| 3 to 27 s | 2 | 11 of 53 | 53 |
| 35 s | 2 | 0 of 53 | 53 |

**Test.** `TestCallAfterAProfiledLongWaitJoinsItsEvent` failed before. **Cost.** A new solver revision. Such a tile reads the observations of the whole wait: two queries of the second row took 1.5 s instead of 0.9 s.

## The pause before a retry

The same tester found that one retry after 800 ms split 50 of 50 traces (`operator-retry-backoff-splits-trace`). The attempts are one step, whose median delay is 176 µs, and a run that was suspended at
the end of its tile was awaited for only four times that median. It is now also awaited for the longest profiled delay (`Delay.Profiled`), and the search above covers that delay too.
The test's row of 800 ms failed before. The case holds with seven lists of pauses, from 50 ms to 4 s.

With both fixes, on six scenarios at seeds 9834 to 9837 (8 hosts, 9,171 failures), `stated-cause` went from 90.32% to 90.46%, and the wrong confident causes stayed at 0.31%.

That first lowered `stated-cause` of the gate's random `real-program` from 69.80% to 68.98%, below its floor. If its typical delay is under 1 s, a distant candidate must therefore
share more field values with the message than any near one. That restored 69.80%.

## A second wait

The same tester found two more splits (`operator-second-wait-splits-event-trace`). Both halves of `TestRunOfAnEventContinuesAfterItsSecondWait` failed before.

| How it showed | Cause | Fix |
|---|---|---|
| A call and its retry time out, and the alarm is a trace of its own. | The backward search passed a timeout only from the unexplained message or a failure. | It also does from a call without a reply within 30 ms. |
| A slow reply is followed by a pause, and the next call is a trace of its own. | Only the tile of that reply was asked for a continuation. | So are those of the longest profiled wait after it, or after a timeout. |

## What these fixes had left

An independent tester (a model) of the changes found both; neither is a regression.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `overlapping-waits-get-confident-wrong-parent`: 33 of 300 calls had a request with another id as their parent. | Only unexplained messages started the search, and a visible trigger had taken the call. | So does one that follows a long wait and shares no value with its trigger. None is wrong now. | `TestVisibleTriggerWithAnotherValueTakesNoCallAfterALongWait` |
| `uncaptured-trigger-of-wait-is-complete`: an answer was complete, although its trigger lay in a hole. | The reads of the search are optional. | An unexplained message requires the time of its profiled wait (`Run.CauseRange`). | `TestUncapturedStartOfALongWaitIsNamed` |

Two parts of the first case remained. Both now give 300 of 300 calls their parent.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| With waits of 0 to 450 ms, 12 of 300 calls had a wrong parent, 6 of them confidently, and 9 had none. | The median decided whether a wait is long. | The longest profiled delay decides. | `TestUniqueValuesPairEventsWhoseMedianWaitIsVisible` |
| With a fixed wait of 0.5 s, 1 of 300 calls had no parent. | In the trigger's tile, its run took the call of another request from the next tile, so no later tile was asked. | If that call shares no value with the trigger, the tiles of the wait are asked. | `TestVisibleCallWithAnotherValueEndsNoLongWait` |

**A regression** of the fix for a second wait, found by the same tester (`finished-failure-stays-partial`): one profiled pause of 20 s kept live answers about finished failures partial for 26 s.
The tiles of a wait are now read one at a time, until the run sends again. `TestRunThatHasContinuedAwaitsNoProfiledPause` failed before.

**A scheduling delay.** The same tester found that up to 2 ms more before a slow call split 45 of 50 traces (`jitter-before-slow-call-splits-trace`), since its trigger was sought only within the profiled delay.
The search now reaches at least 30 ms back until it finds a cause. `TestSchedulingDelayBeforeASlowCallKeepsItsEvent` failed before.

## Regressions of the search for distant causes

An independent tester (a model) of the changes found them.

**Waiting calls** (`distant-causes-break-waiting-calls`). With equal fields and 25 concurrent waits of up to 5 s, 53, 48 and 34 of about 400 traces were wrong at three seeds, against 4, 4 and 2 before.
The search added calls whose replies were not visible, and their runs competed with the one whose reply was. A distant received call must now share more values with the message than any near one,
which restores 4, 4 and 2. `TestRepliesPairEqualCallsWithConcurrentLongWaits` failed before.

**One outlier in a profile**, a lead. One profiled delay of 20 s made a tile read the 25 s before a trigger, so a `not_understood` range in them makes its answers partial. If the typical delay is short and a near
cause shares all values of the message, no distant one can qualify, and those tiles are no longer read. `TestProfiledOutlierExtendsNoSearchBeyondAMatchingTrigger` failed before.
That attempt fails if the message also has a value of its own, since an earlier event may share it (`long-wait-reads`, the expected failure of that test).

**Cost with 6,000 concurrent waits** (`long-wait-slows-search-of-other-requests`): 300 requests a second each wait 20 s, on three collectors with `GOMAXPROCS=4`. Each figure is one run on a shared machine.

| first query about other requests of the host | before the search for distant causes | with it | selecting the best 16 candidates without sorting all |
|---|--:|--:|--:|
| `explain --failures` | 0.1 s | 3.1 s | 0.9 s |
| `search`, 204 findings | 1.0 s | 90 after 6 s | 147 after 6 s |

That search is still partial, as `not_indexed` (`long-wait-reads`). The cost is kept, since such traces split without the distant tiles.
