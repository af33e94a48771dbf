# If many calls take a timeout that the model lacks, their traces split

**Found by** an independent tester (a model) of the fixes to timeouts (`repeated-timeouts-split-traces`). `170a731` has it. It is open, as `frequent-timeouts`.

**How it shows.** A callee takes 150 ms, and its caller fails after 100 ms, which neither the profile nor structure.yaml shows. At 50 requests a second, all 60 calls are traces of their own, and
`search` lists no timeout. The cause is the caller's own error, at 0.5. At 2.5 a second all are right.

**Cause**, by reading. Only the exhaustive search assumes a timeout (`endsBeforeDeadline`), and with several slow failures nearby, the path that fails without its call wins.

**Fix.** None was tried.

**Test.** `TestFrequentUnprofiledTimeoutsKeepTheirTraces` is expected to fail.
