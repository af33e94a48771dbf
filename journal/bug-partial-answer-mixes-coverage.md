# A partial answer mixed two states of the coverage (10.2)

**Found by** an independent tester (a model) of network partitions.

**How it showed.** While a collector's links flapped, slow partial answers cited packets of ranges that they named as `unavailable`, and lacked the confidence cap.

**Cause.** An attempt that finds a hole may already hold packets of that range. It was repeated only in the first half of the query's time and at most twice. After that, its answer was returned.

**Fix.** Such an attempt is always repeated unless its answer is complete. The holes of a session only accumulate, so the repetitions end, at the latest in a refusal at the deadline.

**Test.** `TestPartialAnswerCitesNoMissingRange` makes a source unavailable in the middle of a query that has 4.5 s left.

**Cost.** A query that finds a new hole late takes another attempt, and is refused if that does not fit.
