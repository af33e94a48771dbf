# A model that a test cluster had tried applied after a restore

Listed under `restore-order`. Models were in order of publication, whichever cluster had published them, so the restored production answered under the test's model.

**Fix.** A backup is that of a *trial* if its source ran longer, is no such fork itself, and has archived time that is no earlier than the trial's. A model that only trials have precedes all others. It stays listed, and can be named or published again.

**Options**, by reasoning. *Dropping those models* loses a confirmed publication if the guess is wrong. *The precedence alone* takes a migration for a test while the old cluster runs on idle; there the agents have moved, so the new cluster has the later time.

**Tests.** `TestModelOfATestClusterDoesNotReplaceThatOfItsSource` has a test, a second restore, and both kinds of migration. `TestRestorationIsTheUnionOfGeneratedHistories` required one order of publication, which was the bug.
It now requires that order within each of the two groups, and that no model of the first cluster or of the one that ran last counts as a trial's.

**Cost.** In a migration without new captures, whose old cluster runs longer than the new one, the old model applies after a restore.

**Not fixed.** A test cluster that runs on after its original is lost, and releases a hold or removes an epoch, leaves the same objects as a migration that does so. Keeping the hold in both would undo the documented release of a migration.
Only a declaration by the operator could tell them apart.

## `batch-future-capture-demotes-migrated-model`

A regression of this fix, found by an independent tester (a model) of the storage fixes. Both clusters of a migration had the time of a clock that was ahead, so their latest times were equal, and the old model applied after a restore.
The comparison now ignores, host by host, the spans that both have and that end after the fork's backup was written. *Any host with later time makes a migration* was rejected by reasoning: a test cluster that imports an old capture of a new host would then
replace production's model. `TestInheritedFutureCaptureDoesNotMakeAMigrationATrial` failed before in its three migrations, and has two such tests as its converse. Future time that only one cluster has still counts for that cluster.
