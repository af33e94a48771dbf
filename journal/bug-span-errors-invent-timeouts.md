# Span errors gave a call a timeout that it does not have

**Found by** an independent tester (a model), on the clients.

**How it showed.** Successful calls were `timeout` in `explain` and `search`, after a profile in which 5% of the client spans
expired at inherited deadlines, or were refused with an error text that repeats a URL with `?timeout=5`.

**Cause.** `findAbandonReason` matched its words in the URL too, and took a connect timeout for that of the call. `estimateTimeout`
took the latest of scattered expiries for a timer and rounded it down below ordinary replies, or else took the longest profiled wait.

**Fix.** URLs, paths and host names are removed from the text, and a connect timeout is an abort. A timeout needs a quarter of
the expiries near it, and the awaited replies are compared with the rounded value; tenths of a millisecond are the fallback.
Expiries without a timeout count as aborts, as the manual states, with a warning. That alone split the trace of a call whose reply
followed its deadline, so such a step is marked `inherits_deadline`, and the solver may assume a timeout at any time after the send.

**Tests.** `TestCallThatOutlastsAnInheritedDeadlineStaysInItsTrace`,
`TestAbandonReasonIgnoresTheAddressOfTheCall`, `TestTimeoutResolution`, and the "inherited deadlines" cases of `TestMining`.

**Regression.** An independent tester (a model) of the fix found that timeouts under an inherited deadline vanished from `search` or `explain`
(`review5-inherited-deadline-timeouts-vanish`). The index ignored `inherits_deadline`. And a chance cluster of expiries passed for a timeout, which made the earlier ones plain
aborts. A cluster now needs twice as many expiries as lie between half of its time and its start. A step with expiries before its timeout also inherits its deadline, in the
solver and the index. Tests: the "chance cluster" case of `TestTimeoutResolution`, and `TestTimeoutThatTheModelLacksIsAFinding`.
