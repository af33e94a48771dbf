# On a busy host, a burst that took the end of a connection made an answered call unanswered

**Found by** an independent tester (a model) of the clients and connectors (`burst-within-request-body-is-unanswered`). `170a731` has it.

**How it showed.** The caller's tap missed a response and the close. The callee's tap held both. The call was `unanswered` at confidence 1, with its reply as a child.

**Cause.** The connection had no later packet and so no hole. A host above 1,000 packets a second consults a peer only after a sign of loss.

**Fix.** A new connection that falls silent without a close is such a sign, in its tile and the next (`observe/unclosed.go`).

**Test.** `TestBurstThatTakesTheEndOfAConnectionLeavesItsCallAnswered` failed before. The case and its control hold.

**Cost.** Two reads of the peer's tap for each new connection that a busy host leaves idle.

**Left** (`silent-burst`, an expected failure in that test). The index and the solver see only the caller's repaired tap. If the burst comes later, and touches no other flow, the call is still `unanswered`.

**An attempt that was undone.** A call counted as answered if the callee's tap showed an acknowledgement of its reply. An independent tester (a model) of the change found that this held for the first byte, so a reply
whose rest the network dropped answered its call. `TestReplyOfWhichOnlyAPartArrivesAnswersNoCall` failed with it. Testing the last byte is left to try; a lookup does not carry the size.
