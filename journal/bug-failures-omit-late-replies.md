# `--failures` omitted a timeout whose reply arrived late

An independent tester (a model), who checked the clients, found `clients-failures-omits-timeout-with-late-reply`. The trace and `search` stated four timeouts, and a `complete` answer for `--failures` had none.

**Cause.** The selection took every plain captured reply for a success, without the verdict. The summaries of the deltas and the failure index did the same, so a fix of the selection alone would have changed only answers from files.

**The fix below was undone**; `2cd4cfa1` has it. The last section says why.

**Fix.** A reply that may follow a timeout, and a call from a backlog, pass the screens, and the caller's run decides. A query for the callee's host asks that run too.

| Option for the screens | Outcome |
|---|---|
| Each call type's exact timeout | Rejected: a delta is shared by models that differ in delays, and every rebuilt model has slightly other timeouts. |
| Every call that is answered in a later tile | Rejected: that is nearly every tile of a busy host |
| The shortest timeout of the caller's and of the callee's class, rounded down to a power of two | Built. A class has fast and slow calls, so the failure index saved 23% of the reads in `loss`, and its test requires 25% |
| The shortest timeout of the call's type, rounded down to three bits | Chosen. It is part of the delta's fingerprint. The call of a reply is looked up only beyond the least limit of the model |

**Test.** `TestFailuresIncludeATimeoutWhoseReplyIsLate`, with and without records, failed before. The check of the screens in `delta_test.go` took a late reply for no failure, as the product did.
It now requires that the screen passes such a call, and still that it excludes every other tile.

**Cost.** A model in which such a timeout crosses such a step (12 to 25%) needs new deltas. A failure query reads the tiles with a reply that took over 72 to 90% of that timeout.

**Remains.** A stalled caller that times out although its reply was prompt is a finding of `search`, and is not selected by that call: only the solver shows it.

## Why it was undone

The accuracy gate then failed: 2 of 45 confident traces of `real-program` counted as wrong, against a limit of 1%. The first guess was the other half of that commit, which replaced a rule for `possible_loss`.
But the two traces were only new: each has a recovered timeout with a late reply, and the release gives one of them, opened by its id, the same confidence. The ground truth selects a call only if no reply reached its caller, "in time or not",
and holds no other traces. The manual and the flag's help say the same: unanswered calls.

So the fix changed what a documented filter selects. Keeping it would have meant changing the ground truth after a failure, and it tied the deltas to the model's timeouts. The old bug is milder: `search` lists these calls, and each trace states them.
It stays open as `late-timeouts`, with the test marked. A fix has to change the manual, the simulator's selection and the product together.
