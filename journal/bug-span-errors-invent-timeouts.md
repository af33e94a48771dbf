# Span errors gave a call a timeout that it does not have

**Found by** an independent tester (a model), on the clients.

**How it showed.** Successful calls were `timeout` in `explain` and `search`, after a profile in which 5% of the client spans
expired at inherited deadlines, or were refused with an error text that repeats a URL with `?timeout=5`.

**Cause.** `findAbandonReason` matched its words in the URL too, and took a connect timeout for that of the call. `estimateTimeout`
took the latest of scattered expiries for a timer and rounded it down below ordinary replies, or else took the longest profiled wait.

**Fix.** URLs, paths and host names are removed from the text, and a connect timeout is an abort.

**Test.** `TestAbandonReasonIgnoresTheAddressOfTheCall`.

**Left (`span-deadlines`).** Inherited deadlines still give a fixed timeout (`clients-span-deadlines-make-successes-timeouts`), as in 170a731.
`TestInheritedDeadlinesGiveNoTimeoutBelowSuccessfulCalls` shows it as an expected failure.

**The attempt that failed.** be27bdb0, e8a49809 and 479855f5 counted scattered expiries as aborts and marked the step `inherits_deadline`, for which the
solver assumed a timeout at any time after the send. Independent testers (models) found regressions against 170a731 twice:

- `inherited-deadline-timeouts-vanish`: the index ignored the mark, and a chance cluster of expiries passed for a timeout. 479855f5 fixed that.
- `frequent-deadline-expiries-split-traces`: with 20% of the calls expiring, up to 60 of 60 traces split and blamed the caller.
  `search-omits-timeout-with-fallback`: a complete search omitted the timeouts after which the caller replied with success.

A last try removed the penalty of an unprofiled outcome from that assumed timeout. With deadlines of 30 to 200 ms and 5%, 20%, 40% and 60% of 300 calls
expiring, 0, 60, 118 and 176 traces still split; 170a731 splits 0, 1, 1 and 1. So that penalty alone is not the cause. The regressions are worse than the
bug, so this part was undone, with the model key, the finer rounding of timeouts, and their tests.

Now as many traces split as in 170a731: up to 3 of 120 expired calls, and up to 20% under a fixed timeout of 500 ms with deadlines from 30 ms.
`search` follows the traces, so it omits those timeouts, of which 170a731 listed some or all.
