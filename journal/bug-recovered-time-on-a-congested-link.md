# On a congested link, one tap's miss made an answered call unanswered

**Found by** an independent tester (a model) of the clients and connectors (`recovered-reply-before-its-call`).

**How it showed.** Replies waited 150 ms in a switch, except one, which the callee's tap missed. Its call was `unanswered` at 1.000, and the reply was a trace of its own.

**Cause.** A recovered packet got the latency of its neighbours, which dated it long before its call.

**Fix** (`observe/recoveredtime.go`). A recovered TCP segment follows the payload that it acknowledges, and precedes its own acknowledgement. An estimate that contradicts that is
replaced by the middle of the time from that bound to the one that a latency of 0 gives. The same mistake dated a recovered call after its reply.

**Test.** `TestRecoveredMessageKeepsItsOrderOnACongestedLink` failed before. The case and its control hold.

**UDP** (`congested-udp`). A datagram acknowledges nothing, so the bound is the captured call or reply with the same components and call id (`findExchangeBound`). The same test shows it.
A header without a call id, an id that recurs within three tiles, and the later messages of a datagram give no bound.

`TestRoundTripSearchIsBoundedOnlyForDatagrams` fails if the search for the other half of a missed round trip is bounded for TCP, or unbounded for UDP.
