# A failure of which each tap holds one part is not selected

**Found by** an independent tester (a model) of the fixes to searches (`failure-split-between-taps-is-omitted`). `170a731` has it.

**How it showed.** A failure had two TCP segments, 300 ms apart, and each tap missed another one. Its trace had it, but a complete `search` and `--failures` omitted it.

**Cause.** Both hosts held the message as recovered, and each left its selection to the other.

**Fix.** A recovered message records whether the host's own tap holds one of its segments. Queries select it there, and its receiver lists it in a search unless the sender captured it whole.

**Tests.** `TestFailureOfWhichEachTapHoldsOnePartIsSelected` and `TestFailureOfWhichATapHoldsOnePartIsOneFinding` failed before.

**Cost.** Eight bytes for each event in memory, and a new format of deltas.
