# A search lists a timeout that its trace does not state

**Found by** an independent tester (a model) of the changes to queries (`search-timeout-absent-from-trace`). It is no regression, and is open as `unstated-timeout`.

**How it showed.** In `real-program` at seed 8812 (12 hosts, `--host-rate 600`), 2 of 352 `timeout` findings open a complete trace that shows the call as answered.

**Cause.** A search lists a reply after twice the model's timeout, whatever the caller's run says. A trace states only the outcome on the path of that run, and the solver did not find the run.

| Call | Reply after | In the trace |
|---|--:|---|
| `ReadPoint` | 114 ms | `unmodeled`, at a confidence of 0.5, so it has no step with a timeout |
| `CloseBarrier`, with a timeout of 427 ms | 1.7 s | Under another request, at a confidence of 0.75. By the ground truth it timed out, so the search is right. |

**The attempt that failed.** The replay marked each call as timed out whose reply took twice its longest timeout. `CloseBarrier` then became the stated cause of the request that had not sent it,
and `TestFanoutAcceptsAPromptReplyAfterASlowHandshake` failed. It also cannot reach an `unmodeled` call.

**Test.** `TestTraceOfAnUnmodeledCallStatesTheTimeoutOfItsFinding`, an expected failure.
