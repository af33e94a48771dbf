# A UDP call that is resent after an ICMP error splits its trace

**Found by** an independent tester (a model) of the changes, as a lead.

**How it shows.** A call gets an ICMP error, is resent unchanged 500 ms later, and is answered. Under a model without that retry, the first datagram is a `host_unreachable` failure that is not
marked as recovered, and the second starts a trace of its own. Resent within the tile, it is one successful step.

If the second datagram counted as a copy, the trace had a step of type `connection` with a false gap instead.

**Cause.** The reply was sought only in the tile of the error.

**Fix.** The error ends no call whose reply follows within 1 s, without another call of that id in between. **Cost.** A `host_unreachable` outcome is final only once that second is flushed.

**Open.** With an 8-bit `sequence`, a datagram is a copy only in the same or the next tile. Beyond that it is a second message, with or without an ICMP error, and splits its trace
unless the model has the retry. Letting the error decide was not tried: only the caller's tap need hold it, so the two hosts would count different messages.

**Test.** `TestDatagramResentAfterAnICMPErrorStaysInItsTrace`, in part an expected failure.
