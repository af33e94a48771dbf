# An import could not fill an agent's downtime

**Found by** an independent tester (a model) of the operator's tools: `operator-import-cannot-fill-agent-downtime`.

**How it showed.** tcpdump covered the restart of an agent. The import of its file exited 2 with "the cluster holds another capture", and the time stayed `not_captured`.

**Cause.** An uncovered segment raises its epoch's watermark, and no time below a watermark could change its owner.

**Fix.** If another epoch owns time of an import's batch, the collector asks all collectors for that epoch's uncovered segments there, and subtracts its captured ones.
`Claim.Downtime` gives the rest to the import. Earlier commands lack the field, so old logs replay unchanged, and it is sent only once every collector is upgraded.

**Test.** `TestImportFillsTheDowntimeOfALiveEpoch`.

**Cost.** One round trip to all collectors for each batch of an import that overlaps another epoch.

**A second live agent** (`live-downtime`) did not take the first one's downtime, since it may have archived a part of it. It now takes the part that each batch delivers, at the cost of one catalog
command a batch, and of the same round trip for each rejected batch. `TestSecondLiveEpochFillsTheDowntimeOfTheFirst` failed before. With real processes, a downtime of 120 s was covered 3 s after the first agent stopped.
`TestSegmentAcrossATakeoverIsPartlyOwned` expected this bug: `not_captured` for one agent's startup, which the other had captured. It now expects that time to be covered.

**Downtime in a backlog.** While the uncovered segment was itself in an agent's backlog, below the watermark, the import exited 2. It now gets status 409, and so retries, while a running agent has yet to
deliver that time. `TestImportWaitsForDowntimeInTheBacklogOfARunningAgent` failed before. If the agent has stopped, a spool with packets and one with downtime leave the cluster in the same state. The import
then exits 2, and its message says to repeat it (`backlog-import`, also on real processes; `TestImportFillsTheBacklogOfAStoppedAgent` is an expected failure). An attempt gave the import the pending time of a silent agent.
The expected failure then passed, but an agent that was only disconnected got `not_owned` for its spooled segment, and the import's packets were served in its place, as complete. An import may be filtered,
so that loses packets, and it was undone (`TestImportDoesNotDisplaceTheBacklogOfADisconnectedAgent` fails with it).

**An interrupted import** (`standby-takes-interrupted-downtime-import`, from an independent tester (a model) of this fix). A standby that had archived its segments of the downtime
took over, and claimed all above the import's watermark. That time was `unavailable`, and the repeated import exited 2. A live epoch now leaves the part of a bounded span that precedes
its oldest unacknowledged segment (`listUndeliverable`). `TestTakeoverLeavesAnInterruptedImportOfDowntime` failed before.

**A cluster mixed with `6b01196`** (`downtime-claim-splits-catalog-in-upgrade`, from the same tester). That commit has protocol 3 but ignores `Claim.Downtime`, so an import of
downtime during a rolling upgrade from it makes the catalogs differ. By reading, `Claim.Removed` has the same gap. Nothing was changed: `6b01196` was never released, and the released
builds have an older protocol, beside which neither field is sent.
