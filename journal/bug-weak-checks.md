# Bugs 11.1, 11.2, 11.4 and 11.5: checks that miss defects

**Found by** independent testers (models), in a review of the checks.

| bug | How it showed | Cause | Fix | Tests (expected failures) |
|---|---|---|---|---|
| 11.1 | With a warm Go cache, CI passed a panic that was planted in the collector. | The tests of real processes build the programs in a subprocess, which the test cache does not see. | `.ci/run` passes `-count=1`. | None. |
| 11.2 | The fault checker reports no violation for acknowledged time that no collector serves. | `listCededRanges` does not clip a piece to its segment, excuses a part of a `stored` segment, and lets two `stored` segments excuse each other. | Not fixed yet. | `TestSecondEpochExcusesNoLoss` |
| 11.4 | Testers found bugs with faults and requests that no schedule has. | The schedules lack expiry, the removal of an epoch, a model for later time only, a failed or hung disk, a delayed command, timelines and exports. | Not fixed yet. | `TestSchedulesIncludeTheFaultsOfPastBugs`, `TestHistoryRecordsTimelinesAndExports` |
| 11.5 | An answer of `kilnsim bench replay` differed from that of the files, and could not be examined. | The files end 3 s after the iteration, although an answer can depend on the next 40 s. Both answers are kept, but the files and the queries are deleted. | Not fixed yet. | `TestComparedCapturesCoverTheLongestActivation`, `TestDifferingAnswerKeepsItsCaptures` |

**Left without a test.** No test or mutant would notice a fault checker that accepted every answer, and `-race` omits the engine (11.2). The oracle of the fault schedules shares the engine (11.4).
The tests of 11.4 check only that the kinds and the records exist.
