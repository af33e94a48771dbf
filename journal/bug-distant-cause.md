# After a profiled wait, an event joins a request that has already finished

**Fixed**; the last section has the fix. **Found by** an independent tester (a model) of the fixes (`distant-cause-with-equal-value-splits-trace`).
It is a regression of `7dcc1764`. That fix is kept because [the earlier bug](bug-long-wait-splits-trace.md) was worse: it split up to 553 of 553 traces.

**How it showed.** The handler of the event `Start` calls twice, waits 0 to 5 s as profiled, and sends the event `Done` with a value copied from the last reply, one of 3.
Requests are 6 s apart, without loss. Some traces lack their own `Done`. The answer is `complete`; the tester saw confidences of at most 0.25 on the wrong traces.

**Measurements.** Wrong traces of the tester's script, one run each, with temporary changes to `findDistantCauses` in `infer/long_wait.go`:

| change | seed 1, of 50 | seed 2, of 50 | 3 s apart, of 99 | 1,000,000 values, of 50 |
|---|--:|--:|--:|--:|
| none | 5 | 2 | 26 | 0 |
| return no candidates | 0 | 0 | 8 | 0 |
| no ranking or cutoff by shared values | 5 | 2 | 24 | 0 |
| a limit of 1,000 tiles instead of 96 | 5 | 2 | 26 | 0 |
| also read the tiles between each candidate and the event, within 96 | 0 | 0 | 7 | 0 |

**Cause.** `findDistantCauses` adds the tiles of a candidate to the scope, but not those between it and the event. The ranking by shared values, which was suspected first, is not the cause.
Presumably an earlier request whose `Done` lies in an omitted tile looks unfinished, and competes for a later `Done` with an equal value; no single solution was inspected.

**Fix.** None yet. The last row is a candidate, found too late for review and the full CI. With it, the test below no longer shows the bug, and the other tests of package `infer` pass.
Its cost is not measured, nor its effect on the cases of the earlier bug, whose longest waits exceed 96 tiles.

**Test.** `TestEventAfterALongWaitJoinsNoFinishedRun`, an expected failure: 1 of 50 runs is wrong with 3 values. Its control with 1,000,000 values passes.

## The fix

The candidate above alone still left 1 of 50 wrong, since the search for waits that the model lacks had been added meanwhile. In a sparse window every value counts as a rare key,
so that search added a request from 38 s before, without the tiles in between. It now leaves a message after a profiled wait to `findDistantCauses`, which reads those tiles. The test passes for 3 values.

**Wrong guess.** That `findDistantCauses` itself added that request beyond its 96 tiles. Skipping such candidates changed nothing, and was removed. The tester's script with requests 3 s apart was not run again.
