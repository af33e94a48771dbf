# Bug 9.4: a page claims full coverage, or shows old rows, wrong counts, steps or times

**Found by** an independent tester (a model) of the part web. The pages had their own, looser rules.

| Case | Fix |
|---|---|
| WEB2 | A host is covered only if it lacks nothing in the window. "Beyond the captures" uses the earliest start and the latest end, not the medians. The page shows the error of `/site`. |
| WEB6 | A partial answer without a failure says that none can be confirmed. |
| WEB7 | Cancel replaces the previous result and the header. |
| WEB8 | A link to a cause passes `cause_outcome`, which selects exactly that row, and the type `unknown` selects undescribed findings. |
| WEB9 | A link holds a hash of the steps. If it differs, the page says so and drops the selection. |
| WEB10, WEB11 | The headline and the waterfall state network loss. Times count as in the text of `explain`. |
| WEB12 | The timeline states its window, marks visits that start outside it, and its tab keeps the window. |
| The list | Several kinds in the form; no "Nothing matches" in a partial result; no "updates itself" beside an error; a note on block counts; no zone change on an error page; the confidence of inferred steps; the selection in a smaller window; "All steps" by keyboard; the details under "Observed only". |

**Tests.** `TestPagesClaimOnlyWhatTheResultHolds`, `TestEachCountSelectsThatManyFindings` and four tests in `report_test.go` failed before the fix; each stopped at its first check.
Against a cluster, `TestBrowserAgainstCluster` covers expired and refused answers. `TestPagesNameUnflushedAndUnavailableTime` covers the other two.
`TestClusterAgreesWithExplain` compares findings, traces, timelines and counts in eight scenarios.

**A file that lacks less than its last 100 ms** also shrank the default window. One that ends within a record no longer does, so the search names it, unless most files end that way, as copies of growing files do
(`TestDefaultSearchNamesAFileThatIsCutNearItsEnd`, which failed before).

**Cuts between two records, and of most files.** A cut file never shrinks the window now, however many there are. A file that ends between two records is short if it ends over 20 ms and five times the median
before the last, and neither twice its own longest silence nor an equally early start (a clock that is behind) explains that. A lower fixed limit would have made the default search of a quiet host partial.
`TestDefaultSearchNamesTheFilesThatAreCutNearTheirEnds` failed before. What still shrinks the window has the captures of a quiet host, or of a common stop, and the result states its window.

The second half of WEB6 is in `bug-search-omits-failures.md`.

A page used only one of two `field` parameters, since the form has one input; `getRoute` now joins them. A refused timeline of capture files exited 1, since only
the call of a cluster converted the refusal; `fetchResult` now does so for both (`TestRefusedTimelineOfFilesExitsAsRefused`).
