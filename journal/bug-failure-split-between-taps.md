# A failure of which each tap holds one part is not selected

**Found by** an independent tester (a model) of the fixes to searches (`failure-split-between-taps-is-omitted`). `170a731` has it.

**How it showed.** A failure had two TCP segments, 300 ms apart, and each tap missed another one. Its trace had it, but a complete `search` and `--failures` omitted it.

**Cause.** Both hosts held the message as recovered, and each left its selection to the other.

**Fix.** A recovered message records whether the host's own tap holds one of its segments. Queries select it there, and its receiver lists it in a search unless the sender captured it whole.

**Tests.** `TestFailureOfWhichEachTapHoldsOnePartIsSelected` and `TestFailureOfWhichATapHoldsOnePartIsOneFinding` failed before.

**Cost.** Eight bytes for each event in memory, and a new format of deltas.

**A message over three tiles.** An independent tester (a model) of this change found that a `binary` message whose last segment one tap missed, two tiles after its start, stayed lost at that tap. Its call
was `unanswered`, or `search` omitted it. `170a731` has that. The decoder read distant tiles without their repair. A tile whose message is incomplete after the next one is now decoded again with the repairs of the
next second, and so is final later. The search test has that case, which failed before. A segment that one tap misses over 1 s after the start of its message is still not recovered.
