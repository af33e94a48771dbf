# 7.3: a tolerated failure was the certain cause, and a fail-safe command a retry

**Found by** an independent tester (a model), of the engine: `engine-tolerated-failure-stated-as-certain-cause` and `engine-fail-safe-command-counts-as-retry`.

**How it showed.** A gateway ignores cache errors and refuses 5% of the requests by itself. Each refusal after a cache error had that as its cause, at confidence 1.
And `SetSignal aspect=1` after a failed `SetSignal aspect=4` marked the failure as recovered, so the refusal that followed had no cause.

**Cause.** `linkCause` normalized over the failures that an activation had taken in, and never weighed the step itself. `isRetry` compared only fields that are bound to a variable,
and ignored what the rule does next. The simulator's truth used the same "first failure" rule, and no scenario had either pattern.

**Fix.** `program/dependence.go` estimates, from counts that models already hold, the probability that an earlier failure makes the handler send a failure, and the probability that it does so anyway:

| the later failure | dependence |
|---|---|
| Is unconditional in a case of the failed call | Certain. |
| Lies in a case of a later call, or is always sent | None. That includes a fallback call in the case of the failed one, unless that case fails anyway. |
| Lies behind choices, and the profile never tolerated the earlier failure | Certain if the handler never fails by itself. Otherwise the odds of an own fault are 0.5, times the own share for each profiled case. |
| Lies behind choices, and the profile tolerated it at times | The excess of its share after that failure over its share without one, less two standard errors. Failures that a retry recovered are subtracted first. |
| Is a failure only by the value of a field | Certain if that value is copied from the failed reply, or in a branch of its own; otherwise odds of 0.5. |

The first failure that triggers it wins, so a tolerated one no longer precedes a fatal one. The handler of a failure event is treated alike, with its trigger in the place of an own fault.

A repetition is no retry if it differs in a field with few values, other than an unnamed one that rises or falls by 1, or if the rule fails after it whatever its outcome. Hidden calls are compared by
the constants of their steps. A repetition to another receiver is still a retry.

**The simulator's truth** now gives a failure in a call's case that call as its cause. This is a separate commit, which a second reader has [accepted](second-readings.md). `tolerated-failures` and `fail-safe` are new scenarios.

**Test.** `infer/propagation_test.go` (10 of its 16 first rows failed before), `TestControlFlow` (`sim/app`), and two rows of the accuracy gate. Both cases and their controls hold.

**Tuning seeds:** 7001 and 7002, at 12 hosts with 100 queries; 158 for 7.2; and 101 to 103 of the gate. There the plain excess blamed the lookup in 7 of 66 failures, since
5 of 143 against 5 of 350 looked like a dependence; hence the standard errors. `170a731` against the fix:

| workload | failures | stated-cause | confident causes | of those, wrong |
|---|--:|--:|--:|--:|
| `tolerated-failures`, signalling | 54 | 90.7% to 100% | 27.8% to 20.4% | 33.3% to 0% |
| `tolerated-failures`, random | 59 | 74.6% to 100% | 72.9% to 59.3% | 23.3% to 0% |
| `fail-safe`, signalling | 117 | 23.1% to 100% | 23.9% to 100% | 3.6% to 0% |
| `fail-safe`, random | 202 | 32.7% to 99.5% | 30.2% to 97.0% | 1.6% to 0.5% |
| 17 other scenarios, both applications | 7,709 | 91.61%, unchanged | 66.53% to 66.52% | 0.39%, unchanged |

**Cost.** A new solver revision; the model format is unchanged.

**Left.** A decision's context holds only the latest outcome, so two earlier calls, of which one is tolerated and one fatal after further steps, share their counts. Such a cause has at most 0.9.
A fail-safe value that is the previous one plus or minus 1, has no name, and is followed by no failure gives the same packets as an attempt counter, and counts as a retry
(`TestUnnamedFailSafeValueNextToTheFailedOneIsNoRetry`, an expected failure).

**A mistake in the fix**, found by an independent tester (a model) of the change: a retry whose `attempts_left` fell from 2 to 1 was no retry. A countdown is now a counter too
(a row of `TestOnlyTheSameRequestWithoutALaterFailureIsARetry`). So is a value of 10 or more that doubles, like a timeout.

A retry that changed a constant in another way was then still no retry, and a fail-safe value that differed by 1 was one. `isAttemptParameter` now asks the profile first:

| evidence | verdict | test |
|---|---|---|
| The repetition always has one value, which at least 5% of the first attempts also have | Another request | `TestFallbackToAValueOfFirstAttemptsIsNoRetry` |
| Only repetitions have the value, and the activation then replies with success | A retry | `TestRepetitionWithALongerTimeoutFieldIsARetry` |

Both tests failed before. Without either, the arithmetic still decides. A handler without a reply that sends 2 and then 1, where no first attempt has 1, gives the same packets and
profile for a countdown and for a fail-safe command. So does a handler that reports success after an unnamed fail-safe value. Names for the values in protocol.yaml decide both.

## The handler's next call passed for a retry

**Found by** an independent tester (a model) of the change above. A handler always set signal 30 and then signal 77, and the failure of the first was `recovered`.

| Cause | Fix |
|---|---|
| Nothing tested that the later call depends on the failure. A loop over items without a variable had the same mistake. | A call that the rule also makes after a success (`program/repetition.go`) is a retry only if it is captured, and equal in receiver and fields. |
| A constant of the instance has no distribution, so it passed for an arbitrary value, such as a time. | It is judged like any other constant. |

**Tests.** `TestCallThatTheHandlerMakesRegardlessIsARetryOnlyIfItIsEqual` and `TestFailSafeCommandWithAConstantOfItsInstanceIsNoRetry` failed before. Both scripts and their controls hold.

**A regression** of that fix, found by an independent tester (a model): a mined loop holds items and their retries alike, so a retry at another replica was no longer one. A loop that ends less than half as
often after a failure as after a success now counts as one with retries. In any other, an equal call to another receiver is a retry if it has a field with arbitrary values. The row
"a loop of items and retries" failed before. The row "a loop over items" had a loop that never ended after a failure, which describes retries; it now ends as often as after a success.

## Known issue 7.3: a fail-safe value next to the failed one

The profile holds more than the arithmetic used. An attempt counter starts at one value, so a field whose first attempts have several, and whose repetition always has one, is no counter.
Such a value is now a request if it is adjacent or below 10. Three rows of `TestUnnamedFailSafeValueNextToTheFailedOneIsNoRetry` failed before. Larger values stay with the earlier rules, since two classes of
callers may have two timeouts (a row of that test).

**Left.** If first attempts always have 2 and repetitions always 1, a countdown and a fail-safe command have the same packets and the same profile
(`TestUnnamedFailSafeValueNextToTheOnlyOtherValueIsNoRetry`, an expected failure). Only `recovered`, and the absence of a cause, can then be wrong: a failure that follows is still linked by the profile.
Two options were considered and not built. Lowering a confidence would doubt every retry with a counter, and none of the answer's confidences refers to `recovered`. Guessing from the field's name is no evidence of the captures.
