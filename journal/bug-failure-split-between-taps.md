# A failure of which each tap holds one part is not selected

**Found by** an independent tester (a model) of the fixes to searches (`failure-split-between-taps-is-omitted`). `170a731` has it. It is open, as `split-failure`.

**How it shows.** A failure has two TCP segments, 300 ms apart, and each tap misses another one. Its trace has it, but a complete `search` and `--failures` omit it.

**Cause.** Both hosts hold the message as recovered, and each leaves its selection to the other. `insertSegment` (`observe/merge.go`) learns that the peer lacks a segment only within 10 ms of the recovered one.

**Fix.** None was tried. The host that captured the first byte could select it, if searches then drop the finding that the peer also lists.

**Test.** `TestFailureOfWhichEachTapHoldsOnePartIsSelected` is expected to fail.
