# Holds on lost time, deleted time called lost, and a restarted retention (bug 1.5)

Found by an independent tester (a model) of storage, and one of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `hold` exited 0 for the time of a lost spool | Any `not_flushed` time of a host with a live agent counted as pending | Only the pending time of a running agent's own epoch does | `TestHoldListsTimeThatOnlyAnEarlierAgentCouldDeliver` |
| Time that 90afa06 had deleted read as lost for ever | Only a holder proposed an expiry | Every 10 minutes the leader expires uploaded time that is older than the retention, that no collector holds, and that precedes the epoch's stored segments | `TestTimeThatWasDeletedWithoutAnExpiryExpires` |
| A rebuilt manifest kept everything for another period | The age of a partition was only in the manifest | It counts from the latest receipt in the partition. The partition that was active at a crash still counts from the restart, since it may hold only receipts of an unchecked clock | `TestRebuiltManifestKeepsTheAgeOfPartitions` |
| Time that 90afa06 had deleted after a hold still read as lost (a later tester of the operator's tools) | A segment that crosses the edge of a hold is kept whole, and counted as the epoch's oldest unexpired one | Such segments do not count | `TestDeletedTimeExpiresAfterASegmentThatCrossesTheEdgeOfAHold` |

- **Cost.** One scan of the indexes around the retention frontier every 10 minutes.
- **Left.** 90afa06 recorded no time of receipt in the catalog. If all copies of the start of one of its imports are lost, that time also reads as `expired`.
