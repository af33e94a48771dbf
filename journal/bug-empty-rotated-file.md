# An empty file of a ring is called absent

**Found by** an independent tester (a model) of the clients; also in `170a731`.

**How it showed.** Where dumpcap rotated on an idle interface, the answer was partial, with "a file is absent".

**Cause.** Files without packets were dropped before their counters were compared.

**Fix.** Two files are contiguous if each counter between them belongs to an intact empty file.

**Test.** Two rows of `TestCoverageOfRotatedFiles`, of which the first failed before. The tester's script and its control pass.

**A regression**, found by an independent tester (a model) of this fix: an empty file of an earlier run covered the time of an absent file with its counter. The times in the names must now be
in order, and skipped sequence numbers still make a hole. A third row of that test failed before.
