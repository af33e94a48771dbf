# Bugs 11.1 to 11.5: checks that miss defects

**Found by** independent testers (models), in a review of the checks.

| bug | How it showed | Cause | Fix | Tests |
|---|---|---|---|---|
| 11.1 | With a warm Go cache, CI passed a panic that was planted in the collector. | The tests of real processes build the programs in a subprocess, which the test cache does not see. | `.ci/run` passes `-count=1`. | None. |
| 11.2 | The fault checker reports no violation for acknowledged time that no collector serves. | `listCededRanges` does not clip a piece to its segment, excuses a part of a `stored` segment, and lets two `stored` segments excuse each other. | Pieces are clipped, and a `stored` segment cedes nothing. `unavailable` excuses only while a collector is impaired. Each rule has a planted violation. `-race` covers the engine, but for `observe` and most of `query`. | `TestSecondEpochExcusesNoLoss`, `TestPlantedWrongResultsAreViolations` |
| 11.4 | Testers found bugs with faults and requests that no schedule has. | The schedules lack expiry, the removal of an epoch, a model for later time only, a failed or hung disk, a delayed command, timelines and exports. | Ten more kinds of fault, timelines, bundles, four more rules, and selection by the ground truth. | `TestPromisesHoldUnderPartialFailuresAndDeletions`, `TestDeletionKeepsExactlyWhatItMust`, `TestSchedulesIncludeTheFaultsOfPastBugs` |
| 11.5 | An answer of `kilnsim bench replay` differed from that of the files, and could not be examined. | The files end 3 s after the iteration, although an answer can depend on the next 40 s. Both answers are kept, but the files and the queries are deleted. | Every complete answer is compared, with files of the whole replay, which stay after a difference. | `TestWholeCapturesSpanTheReplayAndEveryAnswerIsCompared`, `TestComparedCapturesCoverTheLongestActivation`, `TestDifferingAnswerKeepsItsCaptures` |
| 11.3 | By reading: tests with limits in real time can fail on a busy machine. | They ran beside the processor-bound tests, and one expected a search index within 6 s. | CI runs them apart, and that search is repeated while it is `not_indexed`. That search thus no longer has the limit of 6 s, which no document promises; no other limit changed. | None. |
| Row 66 | `kilnsim truth` accepted lossy captures, and its truth was wrong. | It numbers the messages of a connection by counting. | A hole in a TCP stream is an input error. | `TestLossyCaptureIsAnInputError` |

**Runs.** In a storm on 8 hosts, 5,497 of 5,497 complete answers equalled those of whole files; 3,439 of the queries were repeats.
Seeds 89008 to 89016 passed. Seed 89017 tried to remove the last live epoch of a host, which the product refuses, so `epoch-removal` now imports files.
With `-race`, `observe` took 6 minutes on 4 cores, and `query` did not end in 10. The only test that failed until then replaced the caches under a
running prefetch; it now takes a new engine for each query. `TestHistoryRecordsTimelinesAndExports` checked only that two fields exist, and the planted violations replace it.
With 47 kinds instead of 37, a seed gives another schedule than before, unless `--faults` names the kinds.

**Four tests failed in one run** with `-race`, in which collectors missed each other's heartbeats. CI now runs the packages with such clusters apart from the processor-bound ones. None was a bug of the product.

| Test | Cause | Change |
|---|---|---|
| `TestHoldBeyondTheStatusWindowStillCountsCopies` | It deleted copies before the holder knew that the disks were full, so repair could restore them. | It waits for the heartbeats. |
| `TestDecommissionIsRefusedIfAThirdCopyNeedsAFullDisk` | A slow write is hedged to the disks that only report that they are full. | It stores each copy itself. |
| `TestOwnerIsAgreedAndHoldsEveryNewSegment` | Writes avoid an owner that is slow or counts as down. | Only if it has seen such a collector, it checks a host again with 64 new segments. |
| `TestClusterLifecycle` | A query reached its 9 s timeout. | It repeats a query after a timeout only if the process was paused for 0.5 s, or tiles were still solved or decoded after 4.5 s. A second reader (a model) found that repeating every timeout let a hung query pass. |

Pauses of the test process also failed `TestBlockedCollectorRelaysTheAnswersOfAPeer`, which now repeats a query that the blocked collector refuses, and `TestLeaderStaysWhileEveryDiskIsSlow`, which
repeats a failure only after a measured pause. On one core, `TestDerivedRecordsLiveBesideTheirSegments` failed because records avoid a slow collector; it now repeats its set-up with new tiles if it has seen one. `TestAccuracyOfRealApplication` records real timing, so it still depends on the load; CI runs it alone.

`TestSustainedOverloadRefusesEarlyAndEnds` once had 4 answers in place of at least 5, since timers of one simulated instant run in a random order. It now runs both fixed orders. One gives 8 answers.
The other gives 2, and that assertion is an expected failure of the open bug 10.5. With 230 to 270 ms between arrivals, the limiter answers 2 to 12 of 240 queries, where the core could answer about 60.

**Open.** An answer before the final round may name acknowledged downtime as `not_flushed`. The truth of a fixture has only a sample of its traces, and
bounds wrong inferences only for imports. No schedule has a faulty tap, a `--server` list or a lost rename (row 61). Power loss at full load (62), the
surviving mutants (64) and the allowances of the accuracy gate (65) are unchanged. A live truth still holds only the traces answered then (66).
The tests in real time still fail if the machine stalls, and two capture tests skip on some kernels.

**Upgrades.** With `--previous`, the new rule for timelines compared model versions before those of the earlier release were translated, and every schedule failed. It also asked the earlier
release for timelines of components without a tap, which that refuses. Such a run now asks only for captured components.

**Second reader.** An independent tester (a model) accepted the changed rules. It noted that partial answers after a deletion skip the oracle, that the model version of searches and exports is not checked,
and that an upgrade run asks for no timeline of an uncaptured component.
