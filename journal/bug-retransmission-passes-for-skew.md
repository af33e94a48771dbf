# A reply that a partition lost was shown as delivered

**Found by** an independent tester (a model) of the clients: `clients-partitioned-reply-blamed-on-caller`.

**How it showed.** The callee replied and reset the connection during a two-way outage. The answer blamed the caller's tap for the reply, and the caller for a stall, at confidence 1.

**Cause.** The search for a clock offset matched a retransmission that the network had dropped with the callee's copy of the first transmission, 1.7 s earlier. The callee's RST was then
recovered 1.7 s late, where no packet of the caller followed it, and left a hole that stood for the reply.

**Fix.** Beyond the same tile, only a TCP segment that the host received can show an offset. The sender's tap certainly has that transmission.

**Test.** `TestRetransmissionsInAPartitionAreNoClockOffset` failed before. The tester's script and its control hold.
