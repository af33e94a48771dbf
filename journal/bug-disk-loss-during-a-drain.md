# One lost disk during a drain stopped a cluster of three

Found by an independent tester (a model) of the operator's tools.

- **How it showed.** While one of three collectors drained, another returned with an empty disk. The catalog had no majority until `--recover-catalog`, and no upload was acknowledged.
- **Cause.** A drain leaves two voters, but their automatic recovery required that no other collector exists, since the lost voter could have promoted it.
- **Fix.** A draining collector, which no leader promotes, does not prevent the recovery if it responds and its log is not longer than the survivor's.
- **Test.** `TestClusterOfThreeSurvivesALostDiskDuringADrain` failed before.
- **Left.** If the draining collector is down too, or its log is longer than the survivor's, the recovery still needs `--recover-catalog`. The log is longer if the lost leader's last entry reached only that collector, or if it was the leader itself.
  A tester saw it in 3 of 28 runs under heavy catalog writes. `TestSurvivorContinuesBesideADrainingCollectorWithALongerLog` is an expected failure of 3.4.
- **Why the check stays.** The further entries may be uncommitted holds. They may also be a promotion of the draining collector, a hold that it committed with the lost voter, and its demotion. A probe returns the same last position and voters for both,
  and a follower's commit index can lag. Continuing would lose an acknowledged hold in the second case. A fix must copy those entries to the survivor, which needs a new peer request; that was not attempted.

A tester of that fix decommissioned two of four collectors at once. A draining voter was demoted before the spare was promoted, and the loss of the third voter's disk in between ended the majority.
The promotion now comes first if the spare has caught up. `TestSpareIsPromotedBeforeTwoDrainingVotersAreDemoted` failed before.
