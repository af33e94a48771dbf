# Bug 3.3: one impaired collector makes the others refuse

**Found by** an independent reviewer and an independent tester of the part partition (models).

**How it showed.** A collector with stalled reads, without outgoing connections or with a stale catalog kept its share of the tasks, and queries on the others were refused.

**Cause.** Only heartbeats decided whether a peer is live, and a call without a hedge token waited until the query's deadline.

**Fix.** A heartbeat says whether the collector's catalog is stale or most members are unreachable for it, and others then give it no work. A dispatcher skips an owner for 5 s after others have finished three more of its tasks than it has. An outlier is duplicated after 1 s without a token.

**Tests.** `TestCollectorWithAStaleCatalogGetsNoTasks`, `TestOwnerThatFinishesNoTaskIsSkipped`, and the row "stalled peer" of `TestPolicyDuplicatesOnlyOutliers`. Its row "exhausted budget" expected the
unbounded wait; it now checks the same budget with a latency below 1 s.

**Cost.** A skipped owner's tasks are computed without its cache.

**Left.** A stale catalog is noticed after up to 3 s.

## A hung disk stalled searches

Found by an independent tester (a model) of the core; also in `170a731`.

- **How it showed.** While writes hung on one of three collectors, about a third of the new search blocks stayed `not_indexed` on the others.
- **Cause.** A disk error ended a collector's ownership only once a catalog write had failed too, and the catalog was idle.
- **Fix.** A collector with a working disk gives no work to one that reports a disk error.
- **Test.** `TestCollectorWithADiskErrorGetsNoTasks` fails without the fix.
- **Cost.** The others rebuild that collector's search blocks, as if it were down.
