# An undescribed heartbeat hid an unanswered call

**Found by** an independent tester (a model) of the engine. A regression from the fix in [bug-undescribed-reply.md](bug-undescribed-reply.md).

**How it showed.** The counter in the `call_id` of an undescribed heartbeat passed the id of an unanswered call. The answer was `partial`, and `--failures` omitted the call.

**Cause.** Any undescribed message with the id counted as a possible reply.

**Fix.** It does not if the four preceding undescribed messages of its flow and size count up to its id, and three of them have the id of no open call.

**Test.** `TestUndescribedHeartbeatHidesNoUnansweredCall`.

**Cost.** For a call without a reply and such a message, up to `MaxActivation` of earlier packets are decoded.

**Left.** The answer stays `partial` if the preceding ids belong to open calls too, since the messages may then be their replies. It also does for a
heartbeat whose id is constant or has another step, or if the captures start too late to show that no call was open.
