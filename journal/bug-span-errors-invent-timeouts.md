# Span errors gave a call a timeout that it does not have

**Found by** an independent tester (a model), on the clients.

**How it showed.** Successful calls were `timeout` in `explain` and `search`, after a profile in which 5% of the client spans
expired at inherited deadlines, or were refused with an error text that repeats a URL with `?timeout=5`.

**Cause.** `findAbandonReason` matched its words in the URL too, and took a connect timeout for that of the call. `estimateTimeout`
took the latest of scattered expiries for a timer and rounded it down below ordinary replies, or else took the longest profiled wait.

**Fix.** URLs, paths and host names are removed from the text, and a connect timeout is an abort.

**Tests.** `TestAbandonReasonIgnoresTheAddressOfTheCall` and `TestConnectTimeoutOfASpanDoesNotBoundTheWaitForAReply`. Both fail without the rule for connect timeouts.

## Inherited deadlines

| How it showed | Cause | Fix | Test that fails without it |
|---|---|---|---|
| The model counted successful spans as timeouts. | Any round trip above the learned timeout was one. | If spans of a call type state timeouts, its other spans took their reply. | `TestSuccessfulSpansBeyondTheLearnedTimeoutAreNoTimeouts` |
| Successful calls were timeouts (`clients-span-deadlines-make-successes-timeouts`). | A reply after 1.5 times the learned timeout was certainly late. | If spans often waited longer, the step keeps their longest wait. Until then the solver weighs both outcomes by their profiled counts. | `TestReplyWithinTheProfiledWaitsIsNoTimeout` |
| A search omitted the late reply of a call that was split from its trace (a regression). | Any run without a timeout counted as having accepted the reply. | One that sent its own reply or an unmodeled message meanwhile does not. | `TestCallThatExpiresBeforeTheLearnedTimeoutIsAFinding` |

In 28 generated workloads of 300 requests, with 20% or 50% of the calls expiring, the counts of stated timeouts, split traces and findings all equal those of 170a731.

**Cost.** Such a model has two more keys, and must be built again to get the fix. Search entries change.

**Left (`span-deadlines`).** A call that expires before the learned timeout can be split from its trace, and is no finding if its reply precedes that timeout too (the expected failure in
the last test). That was up to 2 of 60 expired calls if the deadlines exceed the profiled latencies, and up to 59 of 60 if they lie among them, as in 170a731.

**The attempt that failed.** be27bdb0, e8a49809 and 479855f5 counted scattered expiries as aborts and marked the step `inherits_deadline`, for which the
solver assumed a timeout at any time after the send. Independent testers (models) found regressions against 170a731 twice:

- `inherited-deadline-timeouts-vanish`: the index ignored the mark, and a chance cluster of expiries passed for a timeout. 479855f5 fixed that.
- `frequent-deadline-expiries-split-traces`: with 20% of the calls expiring, up to 60 of 60 traces split and blamed the caller.
  `search-omits-timeout-with-fallback`: a complete search omitted the timeouts after which the caller replied with success.

A last try removed the penalty of an unprofiled outcome from that assumed timeout. With deadlines of 30 to 200 ms and 5%, 20%, 40% and 60% of 300 calls
expiring, 0, 60, 118 and 176 traces still split; 170a731 splits 0, 1, 1 and 1. So that penalty alone is not the cause. The regressions are worse than the
bug, so this part was undone, with the model key, the finer rounding of timeouts, and their tests.
