# A successful exchange that the caller's tap missed was a failure if the callee then reset

**Found by** an independent tester (a model) of the clients (`clients-missed-success-becomes-failure`; a regression since `170a731`).

**How it showed.** A callee replied and reset the connection before the caller's delayed acknowledgement. The caller's tap missed the call, the reply and the RST. A complete answer had the call as `unanswered` or `timeout`.

**Cause.** A received TCP payload was recovered from its sender's tap only with an acknowledgement, and none is due after an RST.

**Fix.** Such a payload is also recovered if it was not retransmitted, neither tap has a later segment of the receiver in that tile or the next, and the receiver's tap missed a payload that it sent to the same peer within 10 ms (`isResetDuringTapLoss`).

**Tests.** `TestMissedExchangeBeforeAResetIsASuccess`. `TestMissedCallDoesNotDeliverALostReply` is a control.

**Cost.** If the network loses a reply and its RST within 10 ms of such a miss, and the caller stays silent through the next tile, the loss is attributed to the tap.

**Open** (`missed-reset`, `TestMissedReplyAndResetWithoutAnotherMissIsASuccess`). If the tap misses only the reply and the RST, the reply is `not_delivered`. A network that loses both gives the same packets on that connection
until the caller closes it (`TestReplyAndResetThatTheNetworkLosesAreNotDelivered`), and for good if the caller keeps it open. Recovery does not wait for that close, and no such wait was tried.
