# An undescribed heartbeat hid an unanswered call

**Found by** an independent tester (a model) of the engine. A regression from the fix in [bug-undescribed-reply.md](bug-undescribed-reply.md).

**How it showed.** The counter in the `call_id` of an undescribed heartbeat passed the id of an unanswered call. The answer was `partial`, and `--failures` omitted the call.

**Cause.** Any undescribed message with the id counted as a possible reply.

**Fix.** It does not if the four preceding undescribed messages of its flow and size count up to its id, and three of them have the id of no open call.

**Test.** `TestUndescribedHeartbeatHidesNoUnansweredCall`.

**Cost.** For a call without a reply and such a message, up to `MaxActivation` of earlier packets are decoded.

**Left.** The answer stays `partial` if the preceding ids belong to open calls too, since the messages may then be their replies. It also does for a
heartbeat with random ids, or if the captures start too late to show that no call was open.

**Constant ids.** A heartbeat whose id was constant, or had another step than 1, still made the answer partial. Any equal step now counts
(`TestUndescribedHeartbeatWithAnyIDStepIsNoReply`; `TestUndescribedRepliesToCallsWithOneIDAreNoHeartbeat` guards real replies). Traffic in which every call is answered was complete
with such a heartbeat, on TCP and UDP, at periods from 10 ms to 1 s.
