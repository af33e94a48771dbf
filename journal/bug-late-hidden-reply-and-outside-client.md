# 18.4: two regressions that cost exact traces

**Found by** an independent tester (a model), of unseen applications: `unseen-late-hidden-reply-is-omitted` and `unseen-outside-client-makes-model-stale`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A hidden callee answered after its caller's timeout, as in the profile. All 21 such traces lacked the reply. | `assignVerdicts` removes the assumed reply of a call that timed out if neither tap shows one. A hidden call has no tap, so the solver's reply went too. | Only calls on the wire lose an assumed reply. | `TestLateReplyOfAHiddenCallStaysInItsTrace` (`stitch`) |
| A client on an uncaptured host also received an event, and so had a rule. All 232 traces had `unmodeled_messages`, and the causes of timers at most 0.5. | `LacksSendingRule` held for each of its requests, since no rule sends the root of a trace. | The rules of an uncaptured host say nothing about what it sends. | `TestRequestOfAnUncapturedClientWithARuleIsNoSignOfAStaleModel` (`infer`) |

Both tests failed before. Both cases and their controls hold. The cases suggested these fixes, and no other was tried. They cost no time, and need a new solver revision.
