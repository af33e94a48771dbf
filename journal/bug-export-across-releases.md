# A bundle export between two releases failed with a false reason

**Found by** an independent tester (a model) of the operator's tools (`operator-export-fails-across-releases`).

**How it showed.** With a command and a collector of different releases, the export said that the answer differs from its recomputation.

**Cause.** It recomputes with the command's solver, and did not compare the revisions first.

**Fix.** One model has two versions exactly if the revisions differ. The error now says so, and names the remedy. The export still fails, since the bundle could not reproduce the collector's answer.

**Test.** `TestAnswerOfAnotherReleaseIsNotCalledIrreproducible` failed before.
