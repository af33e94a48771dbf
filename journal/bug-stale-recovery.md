# A recovery on a stale survivor lost what the others had acknowledged

Listed as `stale-recovery` by an independent tester (a model) of the restore, and widened by tests that were written before the fix.

| What the survivor had missed | How it showed | Cause |
|---|---|---|
| An import or a new agent, not yet archived | `unavailable` beside two copies, which retention then deleted | The backup named the owner, but the restoration used only archived time. |
| A takeover, or an import into downtime | `not_flushed`, or `not_captured` | The same, and the earlier owner stayed. |
| A repeated import of evicted time whose object was lost | `unavailable` | The time stayed evicted. |
| `epoch prefer` of unarchived time, or of the owner | Still disputed | Disputes were taken only with archived time, and a resolved one equalled an unresolved one. |
| `epoch prefer` under protocol 5 | The rejected capture was served | That preference has no index. |
| Any of these, while the archive was down | The segments were deleted before the backup was read | Retention trusted the stale catalog. |
| The attachment of the archive | A returning collector panicked | Its background tasks read `State.Archive` after its catalog was erased. |
| An earlier recovery | Decisions were ranked by the indexes of two different logs | A backup did not say of which history it was. |

A failing listing of `audit/` also withheld the end of the restoration, and with it all backups and users. A tester of the operator's tools found that a failing read there was never repeated.

## The fix

- **Adoption.** `Host.Adoptable` has the owners of the backup's unarchived time. After each restoration, a collector reports its segments in that time and in evicted time (`retention/adoption.go`), before it deletes any.
  Until then the time is `unavailable`. A backup has `Adoptable` too.
- **Histories.** Each recovery has a time, which names its history, and a backup has its position in every history that it knows (`catalog/history.go`). If it has every decision of a host and later ones, its owners and disputes replace the catalog's.
  If it has none that is new, only its archived time counts.
- Retention waits while a recovered cluster has not read its backup. The audit log is retried by itself.

## Options

These were decided by counterexample, not by measurement.

- *Give the unarchived time to its owner at once.* If its copies are lost too, an import reads as `not_flushed` for ever, raises no alert, and no import can fill an agent's lost time.
- *Let the leader ask for the segments during the restoration.* The runbook starts the other collectors only afterwards.
- *Replace an open span at once.* Its agent may have uploaded since the recovery, so it loses only the time of adopted segments.
- *Let a later history always win.* An operator who recovers on a stale survivor, and then corrects that, would lose what only the latest survivor has.

Wrong guess: that a resolved dispute which the catalog lacks must be the later one. The catalog drops a dispute after its time has expired (seed 843 of the earlier generated test), so that rule serves only backups of protocol 5.

## Tests

`archive/recovery_test.go` has the rows above on clusters. All failed before, except the import into expired time, which `RenewReceived` already covered. `TestRecoveriesInARowReachTheLatestStateInGeneratedHistories` compares owners and disputes
after nine sequences of recoveries, on seeds 0 to 599; it passed once on 0 to 19,999, on which the fix was also developed. `TestRecoveryServesNoCaptureThatABackupOfProtocol5HasRejected` and `TestRestoreBringsBackRevocationsAndTheAuditLog` failed without their fixes.

## Cost

New fields in backups, in the catalog and in three commands, all under protocol 6. A backup is also written after a claim that changes no owner. After each start, a collector with an archive scans its index for evicted time once.
A recovered cluster deletes nothing while its archive is unreachable. No time was measured.

## What remains

Without an archive, and for the last 5 s before the loss, a recovery still discards what the survivor lacks, as the runbook says. Every collector that has a segment has its claim, so the latest survivor lacks no stored time.

## `operator-recovery-hides-lost-import`

**Found by** an independent tester (a model) of the operator's tools. After a recovery on the tiebreaker, a lost import was `not_flushed`, and raised no alert: its watermark was lost with its holders.

**Fix.** An ended epoch that was claimed before the recovery, and of which no collector has a watermark or a report, counts as uploaded. It is then `unavailable`, as after a restore, and another capture can still take its time.
`TestImportWhoseHoldersARecoveryHasLostIsReported` failed before; it also has an interrupted import from after the recovery, which stays `not_flushed`.

**Options**, by reasoning. Recording the end of each import in the catalog costs a command for each, and keeps other captures from the time. Without the condition of no watermark, the gap before each new spool would raise the alert.

**Cost.** If a recovery loses every holder of a replaced agent's epoch, the gap before its takeover is `unavailable` too, although nothing may have been uploaded there.

**What remains.** If the survivor has an earlier watermark of the epoch, the time after it stays `not_flushed` until it expires.

## A superseded epoch was live again

A lead of an independent tester (a model), which `TestRecoveryListsTheEpochThatHasTakenOverAsLive` reproduced. The adoption gave the later epoch only the time of its segments, so the open end stayed with the earlier one until the later agent uploaded.
The leader now repeats that takeover by the ordinary protocol, unless the earlier epoch has uploaded later time. Giving it the open end in the adoption was rejected by reasoning: the catalog does not know whether the earlier agent has uploaded since.

**What remains.** Downtime of the later epoch can read `not_flushed` instead of `not_captured`. A random history showed that in 4 of 4 runs of `9cb19daf`, and as often with this fix.
