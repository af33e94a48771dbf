# A call left its trace if the caller's tap missed the first of several SYNs

**Found by** an independent tester (a model) of the clients (`clients-missed-first-syn-splits-trace`; also in `170a731`).

**How it showed.** A hung callee answered no SYN, and only its own tap had the first one. The complete trace of the request lacked the call and had no gap. The attempt was another trace.

**Cause.** A recovered SYN was dropped unless the host's tap had its connection in an adjacent tile. The retransmission comes four or five tiles later.

**Fix.** The SYN is kept if the host's tap has its retransmission within five tiles (`observe/missedsyn.go`). A tile with a sent SYN and no SYN-ACK is decoded with the repaired packets of the five
tiles before it, so that the retransmission is no second attempt.

**Test.** `TestAttemptWhoseFirstSYNTheCallersTapMissedStaysInItsTrace`.

**Cost.** The tile of a missed SYN is final up to 750 ms later. A tile with a failed attempt needs the repairs of five earlier tiles, also on a site without HTTP.

**A handshake that then succeeds** was split too, since the time of its call ignored recovered SYNs. The tiles of the SYN and of the write now both ask `FindMissedSYN`, and so does the join of
the two ends. The evidence at the caller is the write. `TestCallAfterAMissedFirstSYNStaysInItsTrace` shows it. It costs three earlier repairs for a tile that opens a connection to a captured host.

**Open** (`missed-syn`, `TestMissedFirstSYNWithALongTimeoutStaysInItsTrace`). A first retransmission after more than 1.25 s, as with the 3 s of older stacks, is not awaited. No fix was tried.
