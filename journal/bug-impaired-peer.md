# Bug 3.3: one impaired collector makes the others refuse

**Found by** an independent reviewer and an independent tester of the part partition (models).

**How it showed.** A collector with stalled reads, without outgoing connections or with a stale catalog kept its share of the tasks, and queries on the others were refused.

**Cause.** Only heartbeats decided whether a peer is live, and a call without a hedge token waited until the query's deadline.

**Fix.** A heartbeat says whether the collector's catalog is stale or most members are unreachable for it, and others then give it no work. A dispatcher skips an owner for 5 s after others have finished three more of its tasks than it has. An outlier is duplicated after 1 s without a token.

**Tests.** `TestCollectorWithAStaleCatalogGetsNoTasks`, `TestOwnerThatFinishesNoTaskIsSkipped`, and the row "stalled peer" of `TestPolicyDuplicatesOnlyOutliers`. Its row "exhausted budget" expected the
unbounded wait; it now checks the same budget with a latency below 1 s.

**Cost.** A skipped owner's tasks are computed without its cache.

**Left.** A stale catalog is noticed after up to 3 s.
