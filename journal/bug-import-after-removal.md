# Bugs 2.1 and 2.5: removed epochs

**Found by** independent testers (models) of the parts agent, operator, partition and storage.

**How it showed.** An import right after `epoch remove` exited 0 and was never served. A delayed upload, a running import or a restarted agent brought a removed
epoch back. A live agent took removed time whose segments it had already rejected. A pcap file with a corrected link type could not replace the wrong one.

**Cause.** Collectors acknowledged by a catalog that lacked the removal. The catalog kept no record of a removal, and each claim took its epoch's whole range.
The epoch id omitted the pcap header.

**Fix.**

- A collector confirms its catalog before each batch of an import.
- A removal leaves `Host.Removed`. An import states the catalog index at its start, and is refused if its epoch was removed later.
- A live epoch never regains its own removed time, and takes another's only for the segments that it delivers (`listClaimable`).
- The id also hashes the link type, the time unit and the drop counts. An import keeps the earlier id if the cluster has that epoch.

A new id after each removal was considered and dropped: scripts remove and import under one id repeatedly.

**Tests.** `TestImportRightAfterItsRemovalIsServed`, `TestImportThatBeganBeforeTheRemovalRevivesNothing`, `TestLiveEpochsTakeRemovedTimeOnlyWithNewSegments`,
`TestCorrectedLinkTypeReplacesARemovedImport`. `TestCopyHeaderHasTheEncodingOfProtocol1` now spells out the old layout, since `AgentReport` has fields that copies omit.

**Cost.** One round trip for each batch of an import, and one commit for each run. An import needs a catalog majority throughout. A backlog in removed time costs a commit for
each batch. Peer protocol 3.

**Removals before the upgrade.** On real processes, an epoch that `170a731` had removed was served again once its agent restarted on its spool after the upgrade. Each replica now
collects such removals as it applies its log, outside the replicated state, and the leader puts them into the `Upgrade` command (`TestUpgradeRecordsTheEarlierRemovals`).

**Left.** An earlier removal that the leader's log has compacted leaves no record. Stored segments without an owner do not show one, since a claim that `--recover-catalog` has discarded leaves the same. The import of an earlier agent states no index, so it can still revive its epoch.
