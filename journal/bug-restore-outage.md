# A restore during an outage of the archive

Listed as `restore-outage` after independent tests (by models) of the restore. All of its parts came from one rule: after 10 s without the archive, the cluster acted as if it had no backups.

| How it showed | Fix | Test, which failed before |
|---|---|---|
| A revoked agent could upload to a new cluster. | A cluster with credentials that has never served an agent admits none before it has read the archive. Agents spool meanwhile. | `TestRestoreBringsBackRevocationsAndTheAuditLog` |
| A recovered cluster answered without its backup. | It refuses queries and users until then, and is not ready. Uploads continue. | `TestRecoveredClusterAnswersNothingBeforeItHasReadItsBackup` |
| An agent claimed its epoch from the start, so no import could fill the time that was lost. | While a restoration is pending, a live epoch claims only from its oldest unacknowledged segment. The rest is `Host.Skipped`, and is `unavailable` if the restoration leaves it unowned. | `TestImportFillsLostTimeOfAnAgentThatPrecededTheRestore` |
| Time that an agent had sent again was evicted at once. | The adoption of bug-stale-recovery.md ends the eviction of segments within their retention. | `TestRecoveryKeepsARepeatedImportOfEvictedTime`, for a recovery only |

**Options**, by reasoning. *Mark the skipped time as unarchived at once:* archived downtime would then stay `unavailable`. *Release the time after the restoration:* served time would be briefly unowned.
*Accept a revoked agent, and remove its epoch later:* its upload is still acknowledged, and it can use the epoch of the real agent.

**A changed test.** The third test expected that a single tile be imported, as a known failure. It now expects the whole lost range to be `unavailable`, and then filled.

**Cost.** Availability, in a double fault: a new cluster with credentials takes no upload, and a recovered one answers nothing, while the archive is down. A restart without `--archive` ends either wait.

**What remains.** A recovered cluster takes uploads during the outage, also from an agent whose revocation only the backup has: it cannot tell that agent from the others, and a fault of the archive must not stop a running ingest.

## An upgrade during an outage refused every query

A lead of an independent tester (a model) of the operator's tools. If protocol 5 had attached the archive but never written a backup, the upgraded catalog looked like one in the middle of its first restoration.
The upgrade now records the attachment, and the cluster serves while it repeats that restoration. With the programs of `43e9737f`, an S3 store that refused writes, and then an upgrade during its outage, a query was `refused` before and `complete` after the fix.
`TestAttachmentWithoutABackupOutlastsTheUpgrade` checks the record; it uses the new function, so it cannot run on the earlier code.
