# Promises that had left the manual

Earlier commits removed or weakened these promises. One returned to docs/guarantees.md only if a test shows it. No product code was changed for them.

## Restored

| List | Promise | Test | What the test does not show |
|---|---|---|---|
| L20 | A partial answer equals that of the captures up to the watermarks. | `TestPartialAnswerIsThatOfTheCapturesUpToTheWatermarks` | Watermarks that move during a query, an unavailable range, and a query that runs out of time. The promise is limited accordingly. |
| L21 | A small query does not wait for admission behind large ones. | `TestLargeQueriesDelayNoSmallOne` | Its queries are simulated. Other pairs of classes are not promised. |
| L21 | A query of 5,000 steps is not refused for others' steps. | `TestSmallAnswerAboveTheStepLimitHasAShortSendTimeout` | It reserves 4,800 steps. |
| L24 | One wrong clock deletes nothing. | `TestOneWrongClockDeletesNothing` | |
| L24 | Nothing is deleted without a current catalog. | `TestNothingIsDeletedWithoutACurrentCatalog`. Without the check of the catalog, its derived records are deleted. | Its segments are also protected by the survey of copies. It has no archive, and no eviction of derived records for space. |
| L24 | A takeover changes no packets that were read. | `TestTakeoverChangesNoRangeThatWasRead`, `TestReadOfAnOnlyCopyProtectsItFromTakeover` | |
| L24 | No clock step drops a packet. | `TestLargeClockStepsLoseNoPacket` | The clock and the ring are simulated. |
| L24 | A spare replaces a voter. | `TestDeadCollectorIsReplacedAsHolderAndVoter` | The limit of 5 s, which is therefore not restored. |
| L24 | `--bootstrap` is refused on a cluster's directory. | `TestBadConfigurationsAreRefused` | |
| L24 | The order of steps is exact. | The scorer's violations `send_not_before_receive` and `child_before_parent`, in `TestAnswersAreCompleteAndHaveNoViolation` | |
| L25 | Wire text is only text. | `TestWireTextIsEscaped`, `TestReportOpensOnTheCauseAndShowsDetails` | |
| L25 | The same on the pages of searches and incidents. | `TestBrowserShowsMarkupInSearchesAndIncidentsAsText` | A proxy adds the markup to the responses. The pages of timelines and coverage. |
| L25 | An export is atomic. | `TestInterruptedExportLeavesTheDirectoryUnchanged`, which fails with `os.WriteFile` | Its write ends with an error. A killed process can leave a temporary file beside the unchanged one. |
| L25 | `serve` forwards only reading routes. | `TestProxyForwardsOnlyReadingRoutes` (new), `TestClusterMatchesFiles` | |
| L26 | A finding's cause is the one that `explain` states. | `TestCauseOfEachFindingIsThatOfItsTrace` | It omits traces with a message that every tap missed, so the promise does too. |

## Not restored

| List | Promise | Reason |
|---|---|---|
| L18 | A complete answer stays complete. | It does not hold: `skewed-hole`. |
| L19 | No refusal with one collector impaired, without spare processor time. | It does not hold: `10.5`, `site-overload`. |
| L21 | A deadline never changes a trace; fixed thresholds of refusal. | They do not hold: under overload an answer has only its causes, and admission depends on the load. |
| L22 | Repair starts after 3 s. | It does not hold while a zone is down (`TestRepairWaitsForAZoneAndItsReturnLeavesThreeCopies`). The manual already promises unattended repair. |
| L23 | A backlog of 5 minutes takes 4. | No test was found, and 4.5 minutes were measured earlier. |
| L24 | No packet is stored twice. | `TestEveryCollectorReadsResentSegmentsOnce` shows only that none is served twice, which P2 states. |
