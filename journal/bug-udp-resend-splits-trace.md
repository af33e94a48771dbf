# A UDP call that is resent after an ICMP error splits its trace

**Found by** an independent tester (a model) of the changes, as a lead.

**How it shows.** A call gets an ICMP error, is resent unchanged 500 ms later, and is answered. Under a model without that retry, the first datagram is a `host_unreachable` failure that is not
marked as recovered, and the second starts a trace of its own. Resent within the tile, it is one successful step.

**Cause.** From reading: `findRejectedCall` seeks the reply only in the tile of the error, and the solver has no delay for a retry that the model lacks.

**Open.** One attempt failed: a search for the reply over the next second only turned the first datagram into an `unanswered` call, since the decoder keeps the resent one as a second message. Treating it as a copy conflicts with bug-udp-restart.md, unless the ICMP error decides; that was not tried.

**Test.** `TestDatagramResentAfterAnICMPErrorStaysInItsTrace`, in part an expected failure.
