# A restore discarded the only copy of a capture, or served a rejected one

Found by an independent tester (a model) of the restore, after the change in bug-restore-prefers-an-earlier-state.md. All three cases were regressions that no release has.

| Case | How it showed | Cause |
|---|---|---|
| `restore-recovery-discards-reimported-capture` | 0 of 100 held packets, beside 24 copies of their segments. | The backup named the owner only of archived time. An epoch that was removed and imported again therefore counted as still removed until its next round. |
| `restore-recovery-evicts-unarchived-preference` | 0 of 99 held packets, beside 48 copies. | Disputed time counts as archived once either capture has objects. The restoration evicted all archived time that the survivor did not have under the same owner. |
| `restore-scan-serves-rejected-clone` | The clone's 20 packets in place of 99, with nothing missing. | A preference under protocol 5 drops the archived time and leaves the objects. The scan took them, since a dispute reaches the catalog only with a span of its owner. |

The generated histories had missed the first two because each of their imports and rivals was archived and evicted in the same step.

## The fix

- `Backup.UnarchivedSpans` names the owners of unarchived time, and `AddRevised` clears nothing that the backup gives to the same epoch.
- `listUnverified`: a restoration evicts disputed time only if the catalog had evicted it under the same owner, or if this cluster has never received that capture. Retention evicts the rest, after its verification.
- `KnownDisputes` has the disputes of the catalog and of all backups, in order of precedence. The scan takes no rejected capture, and leaves its time `unavailable` or `expired`. It carries over an unresolved
  dispute, and records one where two forks have the same time.

Three more bugs of the same kind, without a case:

- The new generated test failed at seed 54 with the first two fixes in place. After a recovery, a backup that was older than the survivor replaced an unarchived import with a capture that had expired before it,
  and whose objects were gone. The rule for takeovers did not ask which side is later. `dropOutdated` now keeps a bounded span in each period whose archiving the survivor has seen.
- At seed 1, the same test showed an acknowledged import as `not_captured`: the survivor had seen a removal of that time, but not the unarchived import that followed. It is now `unavailable`, unless the survivor's removal is the later one.
- From reading: if a successor under protocol 5 had rejected a capture, its source's backup still supplied it, without any scan. `MergeBackups` now applies the same rejections.

## Options

None of these was built.

- The tester suggested leaving revised time unevicted where the survivor has it unevicted. That misses a rival's backlog for time that was evicted before, and a survivor that has not heard of the dispute.
- Keeping a backup's disputes in the catalog where no span has their owner would let the scan use the existing check. But a stale preference would then reject the capture of a later backup. The scan reads the backups again instead.
- Moving the rule for takeovers into `AddRevised` would make it depend on log indexes, which do not compare after two recoveries from different survivors. So open spans keep the old rule.

## Tests

Each was seen to fail without its fix.

- `TestRecoveryKeepsTheOnlyCopyInGeneratedHistories` (seeds 0 to 2,999) makes import, dispute, preference, archiving, eviction and expiry separate steps, and tracks which captures have objects. A recovery must neither clear
  nor evict a capture without one that the latest state serves, nor call its time `not_captured`. It also passed once on seeds 0 to 59,999.
- `TestLateBackupEvictsNoRivalThatThisClusterHasReceived`, `TestSourceRestoresNoCaptureThatItsSuccessorHasRejected`, `TestScanServesNoRejectedCapture`, `TestScanRecordsADisputeBetweenTheObjectsOfTwoForks`.

## Costs

Counted, not timed: about one more span for each host in a backup, and one more read of each cluster's latest backup for each scan. Nothing changes outside backups and restores.
