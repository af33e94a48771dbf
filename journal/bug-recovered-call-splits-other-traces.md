# One missed packet on a busy link with jitter split thousands of traces

**Found by** an independent tester (a model) of the fixes to recovered packets (`one-missed-packet-splits-thousands-of-traces`), who also proposed the fix. `170a731` has it.

**How it showed.** At 5,000 requests a second and 20 ms of jitter, one miss at the caller's tap split about 3,700 of 6,080 traces in a complete answer.

**Cause.** `scanStream` (`lattice/scan.go`) starts early by the largest uncertainty of its stream, and spent all its 256 candidates there.

**Fix.** They count from the earliest time of the send.

**Test.** `TestOneRecoveredCallSplitsNoOtherTraceOfABusyHost` failed before. The case and its control hold.
