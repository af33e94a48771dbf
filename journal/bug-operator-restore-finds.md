# Seven finds in restores, imports and backups

Found by an independent tester (a model) of the operator's tools. Each of its scripts exits 0 with the fixes, and each test below failed without its fix.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `operator-import-across-restore-exits-0` | Exit 0, with half of the capture `unavailable`. | The import kept the acknowledgements of a lost cluster. | It asks for the cluster's id and last recovery at its end, and repeats itself if they have changed. |
| `operator-reimport-after-upgrade-keeps-wrong-split` | `complete`, with 5 of 10 causes on a dead host. | The id of a tap's import did not depend on the splitter, so the removed segments were served again. | The id includes `capture.SplitRevision`. An import that is still listed keeps its id. |
| `operator-late-mount-is-never-restored` | No time, model or revocation. | The mount hid the new cluster's first backup, so the archive counted as a wrong one. | A cluster that has restored nothing and evicted nothing moves to an archive with an earlier cluster's backups. A marker then identifies it, so that the mount point is refused. |
| `operator-upgrade-revives-removed-capture` | 250 ms of a removed capture were served. | A segment is archived whole, although its epoch may own only a part. | The scan takes no removed time from a segment of which the catalog shows another part. |
| `operator-restore-omits-audit-records` | Records were absent, with exit 0. | An unreadable object was skipped for good, and none was ever verified. | The restore repeats it, and `audit` exits 3 meanwhile. The leader verifies one file each minute, and writes it again. |
| `operator-one-failed-backup-pauses-backups` | A hold of 15 s before the loss was absent. | An error ended the polling for the rest of a minute, and other work of the leader delayed it. | The polling has its own goroutine. |
| `operator-restore-test-revives-released-hold` | A released hold returned. | A test cluster's inherited holds counted as its own. | They are dropped if their source has run longer and released them. |

**Options**, by reasoning. Hashing the split packets would need no revision, but a second pass over every tap's file. Failing the import, instead of repeating it, would leave the work to the operator.
Comparing the archive's URL would tell a late mount from a mistyped one, but would not help an operator who corrects the URL of a restore.

**Tests.** `TestImportIsRepeatedIfTheCatalogIsReplacedMeanwhile`, `TestImportOfATapHasAnotherIDThanARemovedOneOfAnEarlierSplitter`, `TestBackupsThatALateMountRevealsAreRestored`, `TestScanRevivesNoPartOfASegmentThatItsEpochNeverOwned`,
`TestRestoreBringsBackRevocationsAndTheAuditLog`, `TestChangeIsBackedUpSoonAfterAFailedBackup`, `TestHoldThatOnlyAPastTestClusterStillHasIsNotRestored`.

**Cost.** One more request for each import, and one read of up to 4 MiB a minute. A new cluster whose URL was changed to the archive of a stopped cluster took that cluster over, until bug-late-mount.md.

**What remains.** A tap's import of an earlier release keeps its split until it is removed and repeated. Until a late mount, the cluster knows no revocation.
