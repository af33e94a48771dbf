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
No test covers the scroll position, the note, the mark of a visit, or the notice beside an error. Against a cluster, the pages are tested only with expired data, refusals and stopped collectors.

**Left.** The default window still shrinks, and is complete, if one file lacks less than its last 100 ms. A cut file and a host that is quiet for that time have the same extent, so a
lower limit would make the default search of healthy captures partial. The result states its window. `TestDefaultWindowKeepsTheTimeThatASlightlyCutCaptureLacks` is expected to fail.

The second half of WEB6 is open too. A search lists a reply after 50.1 ms as a timeout by its documented rule, while the run, at a trace confidence of 0.099, has the caller accept it.
No fix was tried: letting so uncertain a run overrule the packets would drop true timeouts. `TestReplyThatTheCallerStillAcceptedIsNoTimeout` is expected to fail.
