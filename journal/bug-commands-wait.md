# Bug 9.5: commands wait from 30 s to minutes

**Found by** an independent tester (a model) of the part clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A bundle of a long window from a cluster took minutes, or exited 1. | The client could not list uncaptured time, so it read each tile. | `GET /api/v1/uncovered`. A refused recomputation exits 4. | `TestInvestigation` |
| `status`, `hold`, `export` and the trace page waited 60 s for a paused collector. | Only queries had a silence timeout. | After 5.8 s of silence on any other route, the collector must answer a probe within 4 s. `serve` reports 503. | `TestCommandWaitsOnlyWhileTheCollectorAnswersProbes` |
| A stalled publication blocked the others. | The lock was taken before the body was read. | It is taken afterwards, and at most 8 bodies are in progress. | `TestStalledPublicationBlocksNoOther` |

Each test failed before the fix; `TestInvestigation` also has checks of bugs 9.1 and 9.2. A download now waits at most 9 s for other exports.

| Also | Fix | Test, which failed without it |
|---|---|---|
| A bundle read each tile after a live agent's watermark. | `/api/v1/uncovered` lists that time, and the export keeps it fixed. | `TestRecorderSkipsUnflushedTimeAndKeepsItsWatermarks`, without a cluster |
| Status 431 was plain text. | A handler applies the limit of 64 KiB. Above 256 KiB, net/http still responds itself, in plain text. | `TestErrorOfOversizedHeadersIsJSON` |
| Downloads had no queue limit or timeout. | At most 16 run or wait, and a collector builds one for at most 40 s. | `TestExportQueueHasALimitAndATimeout`, `TestExportOnACollectorHasATimeout` |
