# If many calls take a timeout that the model lacks, their traces split

**Found by** an independent tester (a model) of the fixes to timeouts (`repeated-timeouts-split-traces`). `170a731` has it.

**How it showed.** A callee takes 150 ms, and its caller fails after 100 ms, which neither the profile nor structure.yaml shows. At 50 requests a second, all 60 calls are traces of their own, and
`search` lists no timeout. The cause is the caller's own error, at 0.5. At 2.5 a second all are right.

**Cause.** Only the exhaustive search assumed a timeout (`endsBeforeDeadline`), and it is given to a few runs before each unexplained message.

**Fix.** Every search may assume one if the run's reply is a failure. Accuracy on `no-structure`, `stale-model` and `refusals` (seeds 7001 to 7003) is unchanged.

**Test.** `TestFrequentUnprofiledTimeoutsKeepTheirTraces` failed before. The case and its control hold.

**Left** (`assumed-timeout`). An independent tester (a model) of these changes found that a handler which fails by itself can take the successful call of an equal request: 7 false timeouts in
3,600 requests, at 0.5. `170a731` has none. The fix stays, since the bug split every trace. `TestOwnFailureTakesNoSuccessfulCallOfAnEqualRequest` is expected to fail.
