# A successful exchange that the caller's tap missed was a failure if the callee then reset

**Found by** an independent tester (a model) of the clients (`clients-missed-success-becomes-failure`; a regression since `170a731`).

**How it showed.** A callee replied and reset the connection before the caller's delayed acknowledgement. The caller's tap missed the call, the reply and the RST. A complete answer had the call as `unanswered` or `timeout`.

**Cause.** A received TCP payload was recovered from its sender's tap only with an acknowledgement, and none is due after an RST.

**Fix.** Such a payload is also recovered if it was not retransmitted, the receiver's tap missed a payload that it sent on that connection within 10 ms (`isResetDuringTapLoss`), and the receiver sends nothing more on it for `--max-activation`.

The first version accepted a miss on any connection, and awaited only the next tile. An independent tester (a model) of the fixes showed that it hid a real timeout (`lost-reply-before-reset-is-delivered`).

**Tests.** `TestMissedExchangeBeforeAResetIsASuccess`, `TestCloseAfterATimeoutOverridesAMissNearALostReply`. `TestMissedCallDoesNotDeliverALostReply` is a control.

**Cost.** If the network loses a reply and its RST within 10 ms of such a miss, and the caller stays silent for `--max-activation`, the loss is attributed to the tap. Live answers about the tile of such a reply are partial for that long.

**Open** (`missed-reset`, `TestMissedReplyAndResetWithoutAnotherMissIsASuccess`). If the tap misses only the reply and the RST, the reply is `not_delivered`. A network that loses both gives the same packets on that connection
until the caller closes it (`TestReplyAndResetThatTheNetworkLosesAreNotDelivered`), and for good if the caller keeps it open. Without a miss, nothing favours the tap.
