# A running import made an agent give up its spool

**Found by** an independent tester (a model) of the operator's tools: `operator-import-makes-agent-discard-spool`. It was a regression of the standby's fix in
`bug-agent-discards-packets-it-holds.md`.

**How it showed.** An unregistered agent with an almost full spool reached the cluster during an import of later time. It moved its whole backlog to `rejected/`.
Its epoch then claimed that time, which stayed `unavailable`.

**Cause.** The agent took status 409 to mean that another epoch owns the segments. It only means that an epoch is uploading somewhere after the start of the claim.

**Fix.** The agent gives up only what the cluster rejects, and reports `needs_space` with the backlog of an almost full spool. The collector then ends the claim where
it would take time from the active epoch. Segments before that instant are stored, or rejected because the catalog gives their time to another epoch.

**Test.** `TestFullSpoolKeepsItsBacklogWhileAnotherEpochUploads` and `TestBacklogOfAFullSpoolIsDecidedWhileAnotherEpochUploads`. The fake collector of
`TestStandbyKeepsItsNewestSegmentsForTheTakeover` now answers `needs_space`; its assertion is unchanged.

**Cost.** One catalog command each time a standby's spool fills. Collectors of an earlier release ignore the field, so such a spool fills as it did then.
