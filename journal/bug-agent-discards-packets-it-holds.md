# The agent discarded packets that it held, and an import covered the future

**Found by** an independent tester (a model) of the clients and connectors, from leads of the list of known bugs.

| how it showed | cause | fix | test |
|---|---|---|---|
| A full disk under `rejected/` destroyed the only copy of rejected segments | The spool released them whatever the archive returned | They stay in the spool and are tried again for 5 minutes, after which new packets matter more | `TestRejectedSegmentsSurviveATransientArchiveError` |
| A standby's spool filled with time that it would never own, so the takeover was not captured | A full spool refuses the newest segments | While another agent is live and the spool is three quarters full, the segments of time that the other has stored go to `rejected/` | `TestStandbyKeepsItsNewestSegmentsForTheTakeover` |
| The removal of one interface lost the unread packets of the others | The error preceded the retired blocks | All rings are read past the removal, unless another interface has taken the name | `TestRemovalOfOneInterfaceKeepsThePacketsOfAnother` |
| One timestamp an hour ahead made an import cover that hour as idle; the live agent was rejected, and answers were complete and empty | Any silence below 24 h is covered | An import does not cover a silence that reaches over 10 s into the future | `TestImportDoesNotCoverTheFuture` |

`TestTapSurvivesLinkDownAndReportsRemoval` now reads until the error, which follows the drained batches.

**Cost.** Such an import, repeated after that time has passed, is another epoch and exits 2.
