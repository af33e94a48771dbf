# Bug 10.2: a partial answer mixes two states of the coverage

**Found by** an independent tester (a model) of the part partition.

**How it showed.** While the links of one collector flapped, its partial answers cited packets inside ranges that they named as `unavailable`, and stated confidence 1 where the cap of 0.9 applies.
No complete answer was affected.

**Cause.** Tiles that an attempt loads before it finds a hole still hold the hole's packets. `repeatAttempts` (internal/cluster/coordinator) repeats such an attempt only within the first 4.5 s and
two restarts. After that it returns the mixed answer.

**Fix.** Not fixed yet; no fix was attempted.

**Test.** `TestPartialAnswerCitesNoMissingRange`, an allowed failure, makes a stubbed source unavailable in the middle of a query that has 4.5 s left. With the whole 9 s left, it passes. It does not check the confidence cap.
