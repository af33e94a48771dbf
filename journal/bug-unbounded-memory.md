# Bug 10.3: a collector's memory grows without a bound

**Found by** independent testers (models) of the parts clients and review.

**How it showed.** A collector passed 4 GiB with 23 clients that each read an answer of 150,000 steps slowly. It also did so after about 1,100 small queries that used five models in turn.

**Cause.** `buildAnswer` releases a query's steps before the answer is sent, which can take 5 minutes. The registry keeps four compiled models, but each key of the tile cache points to its engine, so an
evicted engine stays reachable and uncounted.

**Fix.** Not fixed yet; no fix was attempted.

**Tests.** `TestUnsentAnswersCountAgainstTheStepLimit`, an allowed failure: four stalled responses hold 24,000 steps under a limit of 12,000. `TestEvictedModelsAreReleased`, an expected failure: 20 engines are
reachable after 20 queries of five models. It passes if the tile cache is emptied first.
