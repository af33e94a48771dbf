# On a congested link, one tap's miss made an answered call unanswered

**Found by** an independent tester (a model) of the clients and connectors (`recovered-reply-before-its-call`).

**How it showed.** Replies waited 150 ms in a switch, except one, which the callee's tap missed. Its call was `unanswered` at 1.000, and the reply was a trace of its own.

**Cause.** A recovered packet got the latency of its neighbours, which dated it long before its call.

**Fix** (`observe/recoveredtime.go`). A recovered TCP segment follows the payload that it acknowledges, and precedes its own acknowledgement. An estimate that contradicts that is
replaced by the middle of the time from that bound to the one that a latency of 0 gives. The same mistake dated a recovered call after its reply.

**Test.** `TestRecoveredMessageKeepsItsOrderOnACongestedLink` failed before. The case and its control hold.

**Left** (`congested-udp`, an expected failure in that test). A datagram acknowledges nothing, and its call id is decoded only after the recovery. A reply that is dated over 100 ms before its call is not paired.
Widening that limit by the measured latency is left to try.
