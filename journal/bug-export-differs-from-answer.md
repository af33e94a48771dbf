# Bug 9.1: evidence differs from the answer

**Found by** independent testers (models) of the parts clients and web.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `export --queries` answered every line under the first line's model. | It passed that version on. | Each query takes its own model, and two models are bad input. | `TestInvestigation` |
| A bundle failed, or named false missing ranges, if a host had only other traffic for 250 ms. | Removing those frames made the tile silent, and a partial answer was allowed to change. | The manifest counts the omitted frames of each tile, and a reader restores them as empty placeholders. The answer must have the same bytes afterwards. | `TestBundleOfAHostWithOnlyOtherTrafficHasTheAnswerOfExplain` |
| WEB3: pcapng had no sign of `partial`, and OTLP was `{}`. | Only the root of a trace carried the status. | The file and each packet comment state it. An empty answer is one span. | `TestPartialAnswerWithoutATraceKeepsItsStatus`, `TestPcapngStatesTheConfidenceOfEachCause` |
| WEB4, WEB5: OTLP, pcapng and the page's details named another cause than the headline. | Each had its own rule. | The exports use `render.ListExplained` and `render.FindStatedCause`, and the page one function. | `TestOTLPStatesTheCauseOfTheSelectedFailure`, `TestExportsStateTheOriginInASharedCall`, `TestReportStatesOneCauseForASharedCall` |
| pcapng cut comments at 64 KiB, lacked early IP fragments, and held those of other traffic. | One option for all comments; 1 ms of look-back; every fragment was selected. | Several options; 2 s if a datagram is incomplete; only the fragments of selected datagrams. | `TestPcapngHasEveryCommentAndOnlyTheFragmentsOfItsSteps` |

Each test failed before the fix; `TestInvestigation` stopped at its check of bug 9.2, and the case `clients-export-queries-use-wrong-model` shows the first row.

**Cost.** The manifest gains `omitted`. `kilntrace.trace.cause` of OTLP is now that of the selected failure, and is absent if the origin is in another trace.
The fix at first kept the other ports of every host if an answer with `not_understood` changed without them, which weakened promise W6. Such an export now fails
("never keeps the other ports of an unnamed host" in `TestBundle`).

That made the export of a partial answer fail where ports are translated (found by an independent tester, a model, of the fix): the diagnosis reads the connections of unnamed
peers. Those connections are now kept if the tap at their other end has them on a protocol's port (`TestBundleOfTranslatedPortsHasTheAnswerOfExplain`).

Another such tester found that this also kept an undescribed connection from the client port of a described one. An end is now kept only for TCP, and only if the host's own tap has no described
connection with it (`TestRedactionOmitsAnotherConnectionFromADescribedClientPort`, which failed before).
