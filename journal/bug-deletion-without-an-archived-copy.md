# Segments were deleted without an archived copy, and archived time was not served

Found by independent testers (models) of the operator's tools.

| Case | Cause | Fix |
|---|---|---|
| `operator-import-does-not-repair-archive` | The time stayed evicted, so the new copies were neither read nor verified. | A renewal cancels the eviction. The upgrade does so for earlier renewals. |
| `operator-preferred-clone-not-archived` | Only the owner's capture was archived, and a preference forgot it. | Each round archives the rival too, and retention deletes a rival's segment only after reading it back. A preference keeps the time archived. |
| `operator-epoch-remove-ignores-hold-inputs` | The check used the hold's range. | It uses `ListHeld`, from protocol 6 on. |
| `operations-backlog-in-archived-downtime-is-deleted` | Downtime needs no object, also where packets arrived later. | The upload takes that time out of the archive. Retention does the same for an upload that raced with a round. |
| `operator-lost-copies-read-as-not-flushed` | The watermark was lost with the segments. | Polls, `status` and the audit of losses count archived time as delivered. |
| `operator-import-cannot-fill-archived-downtime` | `FindDowntime` knew only stored segments. | It adds archived downtime, and subtracts archived packets, which a late uncovered segment could hand to an import. |

The common cause: "evicted" and "archived" described the owner's segments at one moment, and were then applied to any later segment of that time.

Cancelling the eviction at the renewal precedes the upload, which would count an interrupted import as a loss. That objection disappears once every consumer treats archived time without
a copy as archived, which the fifth case needs anyway (`TestInterruptedImportOfEvictedTimeLosesNothing`). A preference cancels the eviction likewise, since the rival's backlog may be only on the collectors.

Rejected by reasoning: a verification by each holder before each deletion needs no catalog state, but triples the reads of the archive. Evicting no disputed time fills the disks while a clone runs.
One `Host.Classify` for all consumers was not written. The consumers ask different questions, and these fixes needed only three shared functions: `GetArchivedEnd`, `ListRivalRanges` and `ListArchivedDowntime`.

`TestDisputeOutlastsEvictionAndRestoration` expected a preference to drop the archived time, which is the bug. It now expects that under protocol 5, and archived, unevicted time under protocol 6.

Tests: `archive/deletion_test.go` and `catalog/archive_deletion_test.go`. Also fixed: `agent_registered` was 0 for a host whose time is all evicted.

Cost: the commands `Rewrite` and `Fill` of protocol 6, so the fixes apply only once every collector is upgraded. Disputed time takes twice the space in the archive.
Time that a preference under protocol 5 has dropped returns only if its objects' epoch is the owner at the upgrade.

`TestGeneratedHistoriesDeleteNoServedImport` was added later. It generates imports, repeated imports, removals, holds and losses of all objects, and passed on seeds 71000 to 71023 without a new find.
Without `cancelEviction`, 2 of its 4 default seeds fail. It has no live epochs, preferences or expiry.
