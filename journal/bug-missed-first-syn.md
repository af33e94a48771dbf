# A call left its trace if the caller's tap missed the first of several SYNs

**Found by** an independent tester (a model) of the clients (`clients-missed-first-syn-splits-trace`; also in `170a731`).

**How it showed.** A hung callee answered no SYN, and only its own tap had the first one. The complete trace of the request lacked the call and had no gap. The attempt was another trace.

**Cause.** A recovered SYN was dropped unless the host's tap had its connection in an adjacent tile. The retransmission comes four or five tiles later.

**Fix.** The SYN is kept if the host's tap has its retransmission within five tiles (`observe/missedsyn.go`). A tile with a sent SYN and no SYN-ACK is decoded with the repaired packets of the five
tiles before it, so that the retransmission is no second attempt.

**Test.** `TestAttemptWhoseFirstSYNTheCallersTapMissedStaysInItsTrace`.

**Cost.** The tile of a missed SYN is final up to 750 ms later. A tile with a failed attempt needs the repairs of five earlier tiles, also on a site without HTTP.

**Open** (`missed-syn`, `TestCallAfterAMissedFirstSYNStaysInItsTrace`). If the handshake then succeeds, the call is still split from its request. Its date ignores recovered SYNs, since the tiles of the SYN and of
the write must agree on it, and can be many seconds apart. No change of that was tried. A first retransmission after more than 1.25 s is not awaited.
