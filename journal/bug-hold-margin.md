# A hold with the default margin did not keep its answers complete

Found by an independent tester (a model) of the core.

| How it showed after expiry | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A refusal lost its `held_by`, whose lock was acquired 4 minutes earlier. | A lock is searched for 2 h back, and the margin is 3 minutes. | Without `--margin`, `hold` queries the failures of its window, and extends itself to the earliest acquisition. | `TestDefaultHoldIncludesTheAcquisitionOfALock` |
| A tap miss between two quiet hosts became partial, although their previous exchange was held. | The search for a common packet grew from 128 s to 512 s at once, and named all that it read. | It grows in shorter steps. | `TestExpiredTimeBeyondTheNearestCommonPacketIsNotNamed` |

- **Cost.** `hold` takes one query of at most 5 s more. The hold exists before that query.
- **Rejected.** A margin of 2 h. At 600 hosts it keeps about 800 GB for each hold, so a few would fill the disks and stop ingest.
- **Left.** `hold` warns, and does not extend the hold, if the query is refused or fails, as for a long window of many hosts (the expected failure `held-lock`). An answer also turns partial if its lock had no holder
  to find, or if its two hosts had no common packet within the margin.

Three regressions of the extension were found by an independent tester (a model) of the change.

| How it showed | Fix | Test, which failed before |
|---|---|---|
| A repetition through a collector of `170a731` shrank the hold, and held data expired. | If the collector ignores the extension, `hold` adds a second hold and says so. | `TestHoldKeepsAnAcquisitionIfItsCollectorIgnoresTheExtension` |
| The extension undid a release during the query. | Only an existing hold is extended. | `TestExtensionRestoresNoReleasedHold` |
| Released data stayed on disk if the same id was held again with a later start. | Retention compares the start too. | `TestHoldWithTheSameIDAndALaterStartIsAChange` |

## A trace that is longer than the margin

**Found by** an independent tester (a model) of the operator's tools (`operator-hold-cuts-long-trace`); `170a731` has it. Expiry deleted the start of a held failure's trace, since the extension read only the
times of lock acquisitions. It now includes every step that lies over 40 s outside the window. Later time gets a second hold, which is released with the first.
`TestDefaultHoldIncludesTheWholeTraceOfAFailure` failed before, and the variants `activation` and `chain` hold.

A tester of that change found that an `unanswered` call still expired if `--max-activation` exceeds the margin. `hold` now reads that limit from the answer's model, and keeps as much time after
such a call. `TestDefaultHoldIncludesTheActivationOfAnUnansweredCall` failed before.

**Left** (`held-lock`). In the variant `no-holder` no step is lost, but the answer turns partial. Holding the searched time is the margin of 2 h that was rejected above, so `hold` only warns.
