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

**Compacted removals** (`operator-removal-before-upgrade-is-revived`, from an independent tester (a model) of the part operator). A removal that the log had compacted left no record,
and the epoch returned with its agent. After a compaction, the upgrade now records each host's unowned time before its last span as removed from an unknown epoch
(`TestUpgradeRecordsTheTimeOfCompactedRemovals`). That alone failed on real processes, since a restarted agent resends acknowledged segments. So before the first claim of a live
epoch that overlaps such time, the part below its stored watermark is recorded as its own removal (`TestRemovalWithoutARecordIsNotRevived`). Neither step changes an owner, and an
epoch without stored segments still takes what it delivers. It costs such an epoch one round of watermarks.

**Left.** Stored segments without an owner also remain of a claim that `--recover-catalog` has discarded, and those must return. So a catalog that was ever recovered, as its term
shows, records no compacted removal (an expected failure in the first test). A restore of most voters from backups leaves no sign: an epoch whose claim it discarded, and whose agent
returns only after both a successor and the upgrade, counts as removed. The import of an earlier agent states no index, so it can still revive its epoch.

An independent tester (a model) of this fix showed the discarded claim on real processes (`discarded-claim-counts-as-removed`). It stays as a trade-off, since a compacted removal leaves
the same state and needs no restore. An import of the agent's `rejected/` restores the segments that it resent. `TestEpochWithADiscardedClaimReturnsAfterTheUpgrade` is the expected failure 2.5.
