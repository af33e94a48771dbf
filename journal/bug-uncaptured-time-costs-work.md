# Bug 10.4: uncaptured time costs hours of work, and gets a false reason

**Found by** an independent tester (a model) of the part clients.

**How it showed.** After an import with one wrong timestamp, idle collectors derived empty tiles at a rate that needed nearly two hours, and refused a long window that the files answer. One search across two
imports 20 days apart named the time between them `not_indexed`, and queued 50,000 blocks.

**Cause.** `Node.ListUncovered` reads only the catalog, so the backfill and the scan limit take uncovered segments within an epoch for captured time. `listCapturedBlocks` (internal/search) takes all time
between a host's first and last capture for captured.

**Fix.** Not fixed yet; no fix was attempted.

**Tests.** `TestUncoveredTimeOfAnImportIsNotScanned` and `TestSearchIndexesNoTimeBetweenTwoImports` are expected failures. The first shows the refusal; no test measures the work of the backfill.
