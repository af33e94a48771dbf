# An empty file of a ring is called absent

**Found by** an independent tester (a model) of the clients; also in `170a731`.

**How it showed.** Where dumpcap rotated on an idle interface, the answer was partial, with "a file is absent".

**Cause.** Files without packets were dropped before their counters were compared.

**Fix.** Two files are contiguous if each counter between them belongs to an intact empty file.

**Test.** Two rows of `TestCoverageOfRotatedFiles`, of which the first failed before. The tester's script and its control pass.
