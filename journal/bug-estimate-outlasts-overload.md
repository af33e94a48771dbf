# Each refusal renewed the estimate that caused it

Case: `limits-repeated-large-query-stays-refused`. Found by an independent tester (a model) of the system's limits.

**Symptom.** After one slow large query, an idle collector refused a query of 2 s for as long as it was repeated, always with "about 29.4s more".

**Cause.** The time for each selected message and the time for each permit shared one timestamp. A refusal releases a permit without a size, which renewed both.

**Fix.** Each estimate expires 30 s after its own last sample. Admitting every query on idle cores was not built: a query that really is too large would then take 9 s to be refused, each time.

**Test.** `TestRefusalsDoNotRenewTheEstimateThatCausesThem`. **Cost.** None. A query can still be refused for 30 s after the overload.
