# An import could not fill an agent's downtime

**Found by** an independent tester (a model) of the operator's tools: `operator-import-cannot-fill-agent-downtime`.

**How it showed.** tcpdump covered the restart of an agent. The import of its file exited 2 with "the cluster holds another capture", and the time stayed `not_captured`.

**Cause.** An uncovered segment raises its epoch's watermark, and no time below a watermark could change its owner.

**Fix.** If another epoch owns time of an import's batch, the collector asks all collectors for that epoch's uncovered segments there, and subtracts its captured ones.
`Claim.Downtime` gives the rest to the import. Earlier commands lack the field, so old logs replay unchanged, and it is sent only once every collector is upgraded.

**Test.** `TestImportFillsTheDowntimeOfALiveEpoch`.

**Cost.** One round trip to all collectors for each batch of an import that overlaps another epoch.

**Left.** A second live agent does not take the first one's downtime, since it may have archived a part of it. The import of its `rejected/` now fills it.
`TestSecondLiveEpochFillsTheDowntimeOfTheFirst` shows that as the expected failure `live-downtime`.
While the uncovered segment is itself in an agent's backlog, below the watermark, the import exits 2 and must be repeated.

**An interrupted import** (`standby-takes-interrupted-downtime-import`, from an independent tester (a model) of this fix). A standby that had archived its segments of the downtime
took over, and claimed all above the import's watermark. That time was `unavailable`, and the repeated import exited 2. A live epoch now leaves the part of a bounded span that precedes
its oldest unacknowledged segment (`listUndeliverable`). `TestTakeoverLeavesAnInterruptedImportOfDowntime` failed before.

**A cluster mixed with `6b01196`** (`downtime-claim-splits-catalog-in-upgrade`, from the same tester). That commit has protocol 3 but ignores `Claim.Downtime`, so an import of
downtime during a rolling upgrade from it makes the catalogs differ. By reading, `Claim.Removed` has the same gap. Nothing was changed: `6b01196` was never released, and the released
builds have an older protocol, beside which neither field is sent.
