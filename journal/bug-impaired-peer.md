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

## One search in 24 still failed

`run-cases 3.3` failed twice, each time beside other cases. The in-memory network can now block the connections that one machine opens, and with four searches a second the simulation showed it for three of five collectors.

- **Cause.** For about a second after the cut, the collector is still live. A search that asks it for entries or a block in that second waited for it, although its heartbeats said that it was isolated meanwhile. It then
  returned the ranges that it could not read as `unavailable`, and the caller, which could read them, took that as it was. Load only lengthens that second.
- **Fix.** A search's call ends once its target is no longer live, and an isolated collector returns an error in place of its result.
- **Test.** `TestCollectorThatCannotOpenConnectionsSpoilsNoSearch` failed before with both symptoms: `unavailable`, and `not_indexed` after 4.7 s.

A collector now counts as isolated if it lacks most voters, and not most members: the smaller of two centres would otherwise refuse its own searches after the loss of the larger.

The test then still failed on 3 of 8 other seeds (`-virtual-seed` 30000 to 30007), and in 1 of 9 runs of its own, with complete searches of up to 4.5 s. The pass of a new owner starts at the present, so no pass supplied the
entry of the slot that the old one had in progress, and a search awaited it for 10 s. An entry is now awaited only while its host has no later one.
