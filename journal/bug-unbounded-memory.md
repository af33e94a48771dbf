# Bug 10.3: a collector's memory grows without a bound

**Found by** independent testers (models) of the parts clients and review.

**How it showed.** A collector passed 4 GiB with 23 clients that each read an answer of 150,000 steps slowly. It also did so after about 1,100 small queries that used five models in turn.

**Cause.** `buildAnswer` releases a query's steps before the answer is sent, which can take 5 minutes. The registry keeps four compiled models, but each key of the tile cache points to its engine, so an
evicted engine stays reachable and uncounted.

**Fix.**
- The explain, trace and timeline routes keep the steps of their latest answer reserved until the response is sent (`query.AnswerHold`). A small answer is still never refused; above the limit its client has 2 s to read it.
- Unsent exports may take 256 MiB together, or be one file of any size.
- With only those two, slow readers got other clients' large requests refused for 5 minutes. A request that needs the memory now aborts the responses that have been sent for over 10 s, the oldest first, and waits until their handlers have returned (internal/base/unsent).
- A cache key holds the id of its engine, and an engine's tiles are removed once it is unreachable. The backfill compares model versions instead of pointers.

**Tests.** `TestUnsentAnswersCountAgainstTheStepLimit` and `TestEvictedModelsAreReleased` were expected failures. The case of the slow readers now peaks at 1.96 GiB with 40 clients.
`TestLargeQueryAbortsOnlyTheSlowAnswersThatItNeeds`, `TestSmallAnswerAboveTheStepLimitHasAShortSendTimeout` and `TestSendBudgetAbortsOnlyTheSlowBodiesThatItNeeds` also fail without their fixes.

**Cost.** A slow reader can have other large queries refused for 10 s, and loses its answer after that if another query needs the steps. Queries under five models in turn still compile their model each time. The solver's indexes and the catalog's compressed models stay outside `--cache-size`.
