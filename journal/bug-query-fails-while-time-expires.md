# A query failed with status 500 if earlier time expired while it ran

**Found by** an independent tester (a model) of the core.

**How it showed.** With `--retention 16s`, 2 of 401 queries ended with "decisions of tile N refer to event 17 of tile M, which has 0". `epoch remove` did the same.

**Cause.** A query held decisions from before the change, and read the tile to which they refer after it. The execution compared the coverage version only after an answer, a violation or a panic.

**Fix.** It does so after every error but a refusal or the end of the query. Giving that one error a type was rejected, since two states of the coverage can disagree in any way.

**Test.** `TestErrorDuringAChangeOfTheCoverageRepeatsTheQuery`. The tester's script had 1 error in 629 queries before, and none in 1,790 after.
