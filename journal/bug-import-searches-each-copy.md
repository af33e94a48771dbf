# Indexing an import sent a request for each segment (regression)

**Found by** a model that traced the [cost of the fixes](cost-of-fixes.md).

**How it showed.** An import of 30 hosts took about 30% more processor time, and opened 1,400 TCP connections instead of 180.

**Cause.** Until repair has counted a backlog segment's copies, [its read asks every peer for one](bug-backlog-served-from-one-copy.md). The index reads a short import within that time, one tile after another.
The first response cancels the other requests, which closes their connections without TLS.

**Fix.** Each request also names the host's uncounted segments within 8 s. Those that a peer holds need no request of their own; the others are checked as before.

**Test.** `TestReadsOfARecentImportShareASearchForSecondCopies` counted 120 requests for 120 tiles before.
