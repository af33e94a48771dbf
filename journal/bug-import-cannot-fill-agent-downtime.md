# An import could not fill an agent's downtime

**Found by** an independent tester (a model) of the operator's tools: `operator-import-cannot-fill-agent-downtime`.

**How it showed.** tcpdump covered the restart of an agent. The import of its file exited 2 with "the cluster holds another capture", and the time stayed `not_captured`.

**Cause.** An uncovered segment raises its epoch's watermark, and no time below a watermark could change its owner.

**Fix.** If another epoch owns time of an import's batch, the collector asks all collectors for that epoch's uncovered segments there, and subtracts its captured ones.
`Claim.Downtime` gives the rest to the import. Earlier commands lack the field, so old logs replay unchanged, and it is sent only once every collector is upgraded.

**Test.** `TestImportFillsTheDowntimeOfALiveEpoch`.

**Cost.** One round trip to all collectors for each batch of an import that overlaps another epoch.

**Left.** A second live agent does not take the first one's downtime, since it may have archived a part of it. The import of its `rejected/` now fills it.
While the uncovered segment is itself in an agent's backlog, below the watermark, the import exits 2 and must be repeated.
