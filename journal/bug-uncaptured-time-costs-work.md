# Bug 10.4: uncaptured time costs hours of work, and gets a false reason

**Found by** an independent tester (a model) of the part clients.

**How it showed.** After an import with one wrong timestamp, idle collectors derived empty tiles at a rate that needed nearly two hours, and refused a long window that the files answer. One search across two
imports 20 days apart named the time between them `not_indexed`, and queued 50,000 blocks.

**Cause.** `Node.ListUncovered` reads only the catalog, so the backfill and the scan limit take uncovered segments within an epoch for captured time. `listCapturedBlocks` (internal/search) takes all time
between a host's first and last capture for captured.

**Fix.** `ListUncovered` also lists the uncovered segments of a minute or more (`read.Reader.ListDowntime`). As in a read, a captured segment on any collector takes precedence, and nothing is listed while two collectors are silent.
A search builds no block for such time, or for the time between epochs. A lookup in the store no longer visits empty time.

**Tests.** `TestUncoveredTimeOfAnImportIsNotScanned` and `TestSearchIndexesNoTimeBetweenTwoImports` were expected failures. In the two cases, idle collectors now use 0.7 and 0.5 CPU s, against the reported 70 and 54.
No test measures the backfill over an uncovered segment.

**Regression,** found by an independent tester (a model) who reviewed the fix. With 30 agents down for 65 s and one collector 200 ms away, a search took over 9 s and was `not_indexed`. It made two round trips
for each host's downtime, and then read each host to name the reason. One list now serves all hosts for 2 s, `ListExpired` reads only the catalog, and listed time is not read. The case takes 0.9 to 1.7 s.
`TestDowntimeCostsNoRoundTripForEachHost` and `TestSearchReadsNoListedDowntime` failed before.

**Cost.** A window of a minute or more takes up to two more rounds of calls between collectors, at most once in 2 s or for each change of the catalog. The backfill makes the same calls. Collectors of earlier releases count as silent.
A delayed upload of time that its agent has since declared uncovered can be skipped as `not_captured` for those 2 s.
