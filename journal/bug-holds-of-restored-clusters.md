# A recovered or restored cluster lost held time

The first three rows were leads from a reading by an independent tester (a model) of the archive. Another, of the operator's tools, found the last as `operator-recovery-drops-recreated-hold`.
Each test is in `archive/holds_test.go`, and failed before.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Held time was `unavailable` once a skipped backup had returned. | The expiry went on without its holds, and deleted the objects. | Nothing expires while a skipped backup exists, nor a period with an unscanned object. | `TestNothingExpiresWhileASkippedBackupMayHoldIt` |
| A successor of that cluster never got the hold. | It read only the latest backup. | It keeps the skipped ones in `Ancestry.Unread`, waits likewise, and takes their holds, models and revocations. | The same, as `successor` |
| After a migration, time that only the new cluster held was `unavailable`. | The old cluster expired its objects. | The owner of each host copies held time from other clusters' objects. | `TestHoldOfInheritedTimeOutlastsTheObjectsOfItsSource`, `TestCopyOfHeldTimeIsDeletedAfterItsRelease` |
| A hold that was released and created again was dropped by a recovery, and its objects deleted. | Any release in the survivor's log suppressed the backup's hold. | A backup has the log index of each hold. A release from before the recovery counts only against a creation in the same log. | `TestRecoveryKeepsAHoldThatWasCreatedAgain`, with its converse |

**Options**, by reasoning.
- *The old cluster honours the holds in other backups.* A forgotten test cluster would then keep production's objects, and an operator still deletes a lost cluster's.
- *A copy counts as a write of its period.* That restarts the retention of all hosts in it, and a test cluster's stale backup would revive the rest of the period after production has deleted it. `Period.Copiers` is therefore separate from `Period.Clusters`.
- *Whole objects are copied.* That takes up to ten minutes of a host for a hold of seconds.

**Cost.** A corrupt skipped backup stops the expiry until the operator deletes it; the error names its key. Every restored cluster, also a test, writes the held time once more, and each restart reads that copy once.
The copies lack derived records, which are computed again if the originals are gone. A backup without indexes, of an earlier version, can bring back a hold that was released just before the recovery.

**What remains.** Time that its writer deletes before the copy is made, usually within a minute of the hold. A successor does not take the removals and preferences of a skipped backup.

## `batch-second-recovery-drops-recreated-hold`

Found by an independent tester (a model) of the storage fixes. A restoration added no `Change`, so the next backup gave a recreated hold the index of its old release, and a second recovery on a survivor without that restoration dropped it.
The restoration of a released hold now records a `Change`, which takes one of the 1,024 entries. *Omitting the index* was rejected by reasoning: a `Change` does not say whether it is a release, and a hold without an index returns after a later release.
`TestSecondRecoveryKeepsAHoldThatTheFirstHasRestored` failed before, and has that later release as its converse.
