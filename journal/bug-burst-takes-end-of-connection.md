# On a busy host, a burst that took the end of a connection made an answered call unanswered

**Found by** an independent tester (a model) of the clients and connectors (`burst-within-request-body-is-unanswered`). `170a731` has it.

**How it showed.** The caller's tap missed a response and the close. The callee's tap held both. The call was `unanswered` at confidence 1, with its reply as a child.

**Cause.** The connection had no later packet and so no hole. A host above 1,000 packets a second consults a peer only after a sign of loss.

**Fix.** A new connection that falls silent without a close is such a sign, in its tile and the next (`observe/unclosed.go`).

**Test.** `TestBurstThatTakesTheEndOfAConnectionLeavesItsCallAnswered` failed before. The case and its control hold.

**Cost.** Two reads of the peer's tap for each new connection that a busy host leaves idle.

**A later burst.** If it touched no other flow, the call was still `unanswered`. A trace now has it as answered if the callee's tap holds the acknowledgement of the reply's last byte, in the tile of the first
acknowledgement. The same test failed before. An earlier attempt tested only the first byte, and was undone: `TestReplyOfWhichOnlyAPartArrivesAnswersNoCall` failed with it.

**Left** (`silent-burst`, an expected failure in that test). The index, the selection and the solver see only the caller's repaired tap, which equals that of a call to a hung callee. So `search` and
`--failures` still list the call. To decide, every unanswered call would have to read, and depend on, 40 s of its callee's tap; that was not built.
