# A reply that the network lost was stated as received, and its caller as stalled

**Found by** an independent tester (a model) of the clients and connectors (`lost-udp-reply-is-certain-stall-of-caller`). `170a731` has it.

**How it showed.** A gateway awaited a UDP reply that the network had dropped. A complete answer said, at 1.000, that it had received the reply and then sent nothing.

**Cause.** `findCallEnd` (`stitch/stall.go`) ended a nested wait at the reply, whatever its delivery.

**Fix.** A reply whose delivery is unknown or disproved ends no wait, so the link is `waiting_for`.

**Test.** `TestReplyThatNoTapSawArriveEndsNoWait` failed before. The case and its control hold.
