# Bugs 3.1 and 3.6: a diverged or downgraded catalog

**Found by** independent testers (models) of the operator's tools.

**How it showed.** After `--recover-catalog` or a restore, returning collectors were ready with the discarded history. Two recoveries gave equal terms and indexes with different entries.
A restored copy voted beside its original, and holds were lost. A rollback of all collectors served removed epochs.

**Cause.** The state and the read check compared only indexes. hashicorp/raft truncates committed entries without rebuilding the state or lowering its commit index. Every recovery added the same step
to the term. Nothing checked that an id has one process, and the data directory had nothing that an earlier release rejects.

**Fix.**

- Entries are compared by term and by their time of append. A voter confirms a state only if its log ends within it.
- A request of a leader that contradicts an applied entry never reaches Raft. The replica stops Raft, waits for a majority without it, erases its log and catches up.
- A recovery takes its term from the clock, and is refused beside a working majority.
- A collector exits if another process responds under its id, and votes are refused to a candidate at another address than its voter's.
- The leader records a new address only once its failure detector has the old one down. At first any failed probe of the old address sufficed, and a test run under load showed a copy
  in the roster: a probe also fails if it is slow, or if the copy exits and so cancels its request (`TestJoinFromACopyIsRefusedIfTheProbeOfTheOriginalFails`). A move waits up to 1 s longer.
- After the upgrade the log has a record with a null entry. Both earlier releases skip unknown fields and erase records that they cannot parse, so a panic is the only exit that a record can cause. Moving the file would have changed the documented layout.

**Tests.** `TestCollectorsThatAreAheadAdoptTheRecoveredCatalog`, `TestSurvivorOfAnEarlierRecoveryAdoptsTheLaterOne`, `TestRecoveryIsRefusedBesideAMajority`,
`TestCollectorWithTheAddressOrTheDiskOfARunningOneIsRefused`, `TestUpgradedLogHasARecordThatEarlierReleasesCannotApply`.
The case `operator-diverged-catalog-after-recovery` expects exit status 0 from a hold on the lone survivor. Since bug 1.2 that is 3, for one copy. A copy of the script that accepts 3 holds, also with `--restore`.

**Cost.** A voter with a stale uncommitted entry confirms nothing until it is overwritten. There is no downgrade.

**Left.** Two histories that each keep a working majority are not merged: the one with the higher term replaces the other. They arise from `--recover-catalog` without first stopping every collector, against the
documented procedure, or from [bug 3.4](bug-two-voters-continue-apart.md), which has its own test.
