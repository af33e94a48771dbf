# 7.5: confident causes and traces are wrong more often than the limits allow

**Found by** the project's own accuracy runs, and made into `known-10-wrong-causes-around-failover` and `known-07-stale-model-confident-traces` by an independent tester (a model). Partly fixed.

## Around a live failover

Three recordings of `kilnsim demo --scenario failover --host-rate 2500 --load 20s --failover-span 25s` were exported as capture files, and their errors sorted. They are tuning workloads, as are seeds 7001 and 7002.

| error, in the first recording | count | cause | fix |
|---|--:|---|---|
| A hidden abort at 0.9 | 248 | The run's calls waited for a connection and timed out before they reached the wire. An abort has no profiled duration, so it explained any wait | At most 0.25 if a wait that the origin does not explain is as long as the timeout of a call to another host (`infer/unsent.go`) |
| The wrong attempt of a retry, at 0.995 | 3 | The late calls went to younger runs, after a wait of 30 ms | The same bound |
| An `unmodeled` refusal as its own origin, at 0.5 | 342 | Nothing weighed that its rule can take in a failure | Halved, as for a sender without a capture |
| A hidden timeout, at 0.2 to 0.9 | 153 | In the overload the search left the calls that timed out unexplained | At most 0.25 in such a tile |

| recording | causes at 0.4 or more: stated, right, `170a731` | with the fix | confident causes wrong, `170a731` | with the fix |
|---|---|---|--:|--:|
| 1 | 74%, 32% | 89%, 86% | 3 of 223 | 1 of 220 |
| 2 | 72%, 31% | 88%, 81% | 1 of 281 | 0 of 280 |
| 3 | 69%, 23% | 82%, 77% | 1 of 200 | 1 of 200 |

The causes themselves are as wrong as before (`stated-cause` 22% to 29%): no lattice has a call that times out before it is sent. None of the three recordings repeated the tester's 28%.
On 16 simulated scenarios the share of confident causes went from 65.2% to 65.1%.

## An abort before the callee's end

In `refusals` 7002, two profiled activations did not parse, since the learner took the callee's last activity for the earliest time of an abort. A closed connection does not stop the callee. The repair
added a refusal inside a parallel branch, which then absorbed 30 activations as faults of the handler itself, and was stated at 0.99. The abort may now precede the callee's end. The two confident errors
are gone; `stated-cause` of that workload fell from 222 to 216 of 288, by equal alarms that changed their path.

## A stale model

The five confident traces of random `stale-model` 9523 each lack hidden steps. Their hosts had 3% to 6% unexplained messages, but of types that some rule sends, so no tile counted as stale. A tile now also
does if at least 3 and 5% of the messages of one stream are in no run. That is one bit in the header of its decisions, and it halves only the confidence of traces. None of the five is confident any longer.
With all fixes, on 17 scenarios at seeds 7001 and 7002, confident traces went from 19.2% to 18.1%, and the wrong ones among them from 0.38% to 0.16%. 9523 is now a tuning seed.

**Test.** Both tests of `infer/unsent_test.go`, `TestRecurringUnexplainedMessagesMarkTheRunsOfTheirTile` (`engine/infer`), `TestUnmodeledFailureOfAHandlerWithCallsIsAnImprobableOrigin` (`engine/stitch`),
`TestAbortCanPrecedeTheEndOfTheCallee` (`model/learn`) and `TestCalibrationUnderAStaleModel` failed before. **Cost.** A new solver revision and format of decisions.

## On unused seeds

Seeds 7101 to 7108, 12 hosts and 100 queries; `170a731` against the fixes of part 7, before the rules for a fallback call and a stale stream. Seed 7106 was examined afterwards.

| workload | failures | stated-cause | exact | confident causes | of those, wrong |
|---|--:|--:|--:|--:|--:|
| `full`, signalling | 372 | 99.73 | 77.01 | 95.16 | 0 |
| `full`, random | 493 | 99.19 | 74.36 to 74.60 | 84.38 | 0 |
| `storm`, signalling | 1,892 | 95.72 | 30.37 | 70.88 | 0.37 |
| `storm`, random | 2,316 | 86.92 to 86.87 | 27.24 to 27.29 | 48.79 to 48.45 | 0.35 to 0.36 |
| `refusals`, signalling | 2,445 | 96.89 to 96.40 | 68.38 to 67.92 | 72.23 to 72.39 | 0.06 |
| `refusals`, random | 2,684 | 75.41 to 75.30 | 43.63 to 46.29 | 38.67 to 39.57 | 0.19 |
| `tolerated-failures`, signalling | 563 | 86.68 to 98.40 | 5.80 | 36.77 to 33.75 | 25.12 to 0 |
| `tolerated-failures`, random | 387 | 82.43 to 98.71 | 42.07 | 57.62 to 48.32 | 22.87 to 0 |
| `fail-safe`, signalling | 814 | 8.97 to 99.75 | 71.45 | 8.48 to 96.93 | 0 |
| `fail-safe`, random | 789 | 38.40 to 98.23 | 72.33 to 72.48 | 33.71 to 87.83 | 1.13 to 0 |

The fall in signalling `refusals` is 12 equal alarms of seed 7106, whose path is a guess under either model; the old model gives the old figure. The corrected model is kept, since the old one invents a fault.
Confident traces of random `refusals` that were wrong fell from 19.6% to 2.6%. Whole-capture queries of 270 small workloads (seeds 7201 to 7470, 27 scenarios, about a third with a moved component) ended in no error.

## Triggers without variables, and a dead callee

| error | cause | fix |
|---|---|---|
| The four confident causes of random `storm` 7002 had another request as their root. | Their trigger has no field. The variables of its messages relate those to each other, yet they exempted a cut lattice from the cap for equal messages. | Without a variable in the trigger, every nearby message of the stream counts as equal. |
| All 17 confident traces of random `controller-death` 9712 had a lost reply that was never sent. | Each call to a dead component took a hole that another reply left 1.5 s later. | A lost reply over 500 ms after its call, from which nothing follows, halves the confidence of its trace. |

The first fix was tuned on 7002 and 9711 to 9718. On the then unused seeds 9719 to 9730 (random, 12 hosts), with `stated-cause` and `exact` unchanged:

| workload | confident causes | of those, wrong | confident traces wrong | confident steps wrong |
|---|--:|--:|--:|--:|
| `storm` | 45.8% to 43.9% | 0.83% to 0.71% | 0.86% to 0.87% | 0.30% to 0.28% |
| `hot20` | 35.8% to 33.2% | 0.80% to 0.78% | 1.72% to 0% | 0.21% to 0.18% |

Two other attempts removed at most one of the four errors, and were dropped: inheriting the confidence of the anchor although a step has a variable, and capping runs whose equal triggers
both precede their first messages. **Tests.** `TestCalibrationInAStorm` at seed 7002 and `TestCalibrationBesideADeadCallee` failed before.

In a live failover, 191 traces stated 0.93 and none was right: each lacked calls that had waited for their connection. The bound of `infer/unsent.go` applied only to their causes. It now also applies to the run
(`TestOriginBesideAWaitOfATimeoutIsUncertain`).

A cause at 0.5 can list its own step as a candidate at 1.000. That is as documented: the candidate counts any path to the origin. The text output now says so in its heading.

## Exchanges that no lattice holds

Three of the four confident errors of random `storm` 9728 were equal calls that two runs had exchanged. A lattice drops a path with a long delay, also where the chosen solution only moves that delay
to the other run. In a tile with a cut lattice or an unexplained message, `infer/swap.go` now weighs each such exchange by the delays of the two messages and of those that await their replies.

| attempt | result |
|---|---|
| Only if one of the two lattices was cut | 3 of the 4 errors stayed |
| Without comparing the receivers and the outcomes of the calls | 1 stayed, but the confident causes of signalling `storm` 101 fell from 142 to 129, below their floor |
| As built | 1 stayed, with 139 |

On the unused storm seeds 9751 to 9756 (both applications, 12 hosts), wrong confident steps fell from 271 to 197. Confident causes fell from 1,749 to 1,722, with 2 wrong both times.
`stated-cause` and `exact` do not change. **Test.** `TestCalibrationInAStorm` at seed 9728 failed before. **Cost.** A new solver revision.

## The first attempt of a retry

`known-10` still failed on a busy machine, with 3 and 8 errors. In 24 further recordings it had five confident errors, at most one each, and all five stated a later attempt as the origin. In those that were read, the run had
taken an answered call of another request in place of its first attempt, at 0.45 to 0.85. A timeout is now no more certain as an origin than the earlier calls of its type to the same receiver
(`TestTimeoutAfterAnUncertainEqualCallIsAnUncertainOrigin`, which failed before). In 18 runs of the case, no confident cause was then wrong. Two still failed, since their
mean confidence exceeded the share of right causes by 15 points.

## Two calls that one packet aborts

An independent tester (a model) of other fixes saw confident errors in random `aborts` (16 hosts, 1,200 messages a second). At seed 8813, one RST ended equal calls of two activations, and each alarm
got the other's call at 1.000. Such a cause is now halved if both calls are in one trace (`stitch/cause.go`): 0 of 36 confident causes are wrong, instead of 2 of 44. `TestCalibrationUnderAborts` failed before.

## A refused event before a timeout

In random `failover` 9837 (8 hosts), an alarm that followed a timeout had a refused event of the same handler as its cause, at 0.995, since that failed first. Nothing awaits an event, so the order of
the two is now uncertain. The wrong confident causes fell from 9 of 139 to 1 of 121, and `stated-cause` is unchanged. `TestCalibrationBesideRefusedEvents` failed before.

## Left

- **Storms.** At seed 9722, 0.84% of the confident steps are wrong, and none of the three attempts above removed one of them. confident-errors.md has the earlier attempts. `TestCalibrationInAStorm` is expected to fail there.
- **A stale model without a sign.** A release that adds only a hidden call, within the usual delay, gives the same packets as no release. The manual says that a confidence assumes the model.
- `known-07` holds because none of its traces is confident (23 are in its control, none wrong). The scorer's JSON now has a `*-wrong` metric as 0 of 0 in that case; it was absent.
- **A hidden abort.** At seed 8811, 3 of 21 confident causes are a hidden failure reply instead of the abort of the same hidden call. Neither sends a packet. That seed is an expected failure.
  An attempt capped every hidden cause in a tile that shows an abort. All 3 errors stayed, and seed 8813 lost 6 of its 36 right confident causes, so it was undone.
- Row 8 of the list was not examined for calls of two traces, nor was row 54 (links).
