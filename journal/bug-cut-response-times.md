# A cut response had the time of its header, or was a timeout

**Found by** an independent tester (a model) of the clients and connectors (`cut-response-dated-at-header`, `cut-response-is-timeout`), with a real nginx. `170a731` has both.

**How it showed.** A backend closed within a 200 response. If that was in a later tile than the header, `abort.time` was the header's, and the proxy that passed the abort on was the certain cause.
If it was in the same tile, and the proxy had forwarded the header, the call was a `timeout` with a `stall`.

**Cause.** The abort replaces the reply, so it must lie in the header's tile, and it kept no second time. The solver assumes a timeout for a call that ends after its handler's reply.

**Fix.** The event keeps the delay to its close, which gives `abort.time`, its evidence and the distance of two aborts. A cut response is `aborted` unless the model's timeout came first,
since the packets show that its caller had not closed. The solver's input times are unchanged.

**Test.** `TestCutResponseIsAbortedAtItsClose` failed before. Both cases and their controls hold.

**A regression**, found by an independent tester (a model) of this change. A caller that had timed out within the body, but kept its socket, got `aborted`. A failure reply of its run before the close now makes the call a
`timeout` (`TestCallerThatFailsBeforeItsResponseIsCutHasTimedOut`, which failed before). That failure must follow the call by 50 ms, and by 90% of a modeled timeout, since the tester
then found that a prompt rejection of the header passed for one (`TestCallerThatRejectsAHeaderAtOnceHasNotTimedOut`). `search` states the same cause (`TestTimeoutBeforeACutResponseIsOneCause`).

**A body that is completed late** (`late-body`). That tester also showed that the call had no outcome if its body ended after its caller's failure, since a reply counts from its header.
The same rule now holds for a captured end of the body, unless the run sent something within 50 ms of the header or before the expiry, or another of its calls had not succeeded by then.
`TestCallerThatFailsBeforeItsResponseEndsHasTimedOut` and `TestTimeoutBeforeTheEndOfAResponseIsOneCause` failed before. The cost is that `search` solves the run of a response whose body takes over 50 ms
if its host sent a failure meanwhile.

**Two more regressions**, found by an independent tester (a model) of those repairs. Both made a timeout `aborted`. Their tests failed before, and the cases and controls hold.

- `missed-packet-makes-timeout-aborted`: the delay was kept only if the tap had captured both the header and the close. It is now always kept. A recovered close gives the event its uncertainty,
  and is no evidence at that tap (`TestMissedHeaderOrCloseChangesNoOutcomeOfACutResponse`).
- `short-timeout-within-body-depends-on-tile`: the 50 ms overrode a shorter modeled timeout. They now apply only without one (`TestShortModeledTimeoutBeforeACutIsATimeoutInAnyTile`).

**A regression of that rule** (`hidden-failure-makes-streamed-success-a-timeout`, by an independent tester, a model). A streamed success was a `timeout` if a same-host call failed during its body,
since only captured messages counted as a continuation. A hidden failure, or a later hidden call, now counts too. `TestHiddenCallDuringABodyExcludesItsTimeout` failed before, and the case and its control hold.

`search` also omitted such a timeout if the model had none (`search-omits-timeout-within-body`), since it skipped a call with a prompt header before it looked at the body.
`TestTimeoutBeforeTheEndOfAResponseIsOneCause` now has that model too, and failed before.
