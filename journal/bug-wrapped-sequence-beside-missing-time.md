# A wrapped sequence number beside missing time fails the query

**Found by** an independent tester (a model) of the core; also in `170a731`.

**How it showed.** While one host was unflushed, a window query over a busy UDP flow ended in an internal error.

**Cause.** The final check took two one-sided steps with one sequence number for the two ends of one message, unless gaps explained both. A missing range is no gap, and the number had wrapped.

**Fix.** `unpairedSighting.mayEqual` requires the same type and fields, and accepts a missing range of the peer as the reason for an absent end. Two ends within one tile's length are still a violation.

**Test.** `TestWrappedSequenceNumbersBesideMissingRangesAreSeparateMessages` ended in the error before the fix. The tester's script and its control pass.

**Left.** The test showed a second bug: a receiver's message whose copy lies in the missing time is joined to the sender's older message with that number, and is absent from the partial answer (`wrapped-sequence`).
