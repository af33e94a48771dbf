# One lost disk during a drain stopped a cluster of three

Found by an independent tester (a model) of the operator's tools.

- **How it showed.** While one of three collectors drained, another returned with an empty disk. The catalog had no majority until `--recover-catalog`, and no upload was acknowledged.
- **Cause.** A drain leaves two voters, but their automatic recovery required that no other collector exists, since the lost voter could have promoted it.
- **Fix.** A draining collector, which no leader promotes, does not prevent the recovery if it responds and its log is not longer than the survivor's.
- **Test.** `TestClusterOfThreeSurvivesALostDiskDuringADrain` failed before.
- **Left.** If the draining collector is down too, or the lost leader's last entry reached only that one, the recovery still needs `--recover-catalog`.

A tester of that fix decommissioned two of four collectors at once. A draining voter was demoted before the spare was promoted, and the loss of the third voter's disk in between ended the majority.
The promotion now comes first if the spare has caught up. `TestSpareIsPromotedBeforeTwoDrainingVotersAreDemoted` failed before.
