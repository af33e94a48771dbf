# Beyond the skew limit, one answer has a message twice

**Found by** the fault checker, at seed 94045: a query of a whole day, with one clock 2.5 s ahead.

**How it shows.** The answer is partial and names `clock_skew`. The sender's and the receiver's copy of a message are steps of two traces, which the checker reports as `message_in_two_traces`.

**Cause.** Copies that were over 2 s apart were not joined, and a window longer than the skew selects both.

**Fix.** After all lookups, `stitch/skew.go` joins the ends that are each other's nearest match, if a lookup has named skew between their hosts. It reads no further data, and the
trace's clocks get the true offset. A datagram is joined only in the direction of the nearest pair of its flow, since its number may have wrapped. Seed 94045 passes with the unchanged checker.

**Tests.** `TestMessageIsInOneTraceBeyondTheSkewLimit` and `TestWrappedDatagramsBeyondTheSkewLimitAreJoinedOnlyWithTheirCopies`.

**Cost.** A trace of such a partial answer depends on the query: `--trace` or a short window shows only one side of the hop.
