# A failure reply that the network lost was a certain cause

**Found by** an independent tester (a model) of the clients and connectors (`lost-failure-reply-is-certain-cause`). `170a731` has it.

**How it showed.** The network dropped a UDP failure, and its caller timed out after 1 s. That reply was the cause at confidence 1, although its delivery was `unknown`.

**Cause.** The solver consumes a recovered datagram like any reply.

**Fix.** A cause has at most 0.5 if a failure follows such a reply by 100 ms or more. The stated cause stays: a lost reply and a timeout give the same captures as a tap's miss and a stalled caller.

**Test.** `TestFailureOfUnknownDeliveryIsNoCertainCauseOfAMuchLaterOne` failed before. The case and its control hold.
