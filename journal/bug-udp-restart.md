# A UDP sender that restarts at once loses its identical datagrams

**Found by** a model, from a lead.

**How it shows.** A sender starts again from the same port, with the same sequence numbers and payloads. After 150 or 400 ms, three such datagrams were taken for copies, and
were no steps. After 900 ms and 1.5 s all were steps.

**Cause.** A datagram that equals a recent one byte for byte counts as its copy.

**Open.** At the receiver, a network that delivers late copies gives the same packets. The sender's tap could tell the two apart, but both ends must agree on the identity
of a message. No fix was tried.

**Test.** `TestDatagramsOfARestartedSenderAreNoCopies`, in part an expected failure.
