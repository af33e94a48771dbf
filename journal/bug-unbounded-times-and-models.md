# Bug 10.1: one query, upload or model ended collectors

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A query or a stored segment in the last seconds before the end of int64 made a loop over slots or blocks run
until the collector was out of memory, and then its peers. A model file of 14 MiB with 5 million empty steps did the same.

**Cause.** No time had an upper bound, so the start of the next slot overflowed and stayed below the window's end. `model.Parse`
applied its limits after decoding, and three bytes of JSON became a `Step` of about 300.

**Fix.**
- `timeline.MaxTime`, the start of 2262, bounds queries, trace ids, cursors, holds, reads and uploads. The documented
  years (to 2261) all still work. `Range.Widen` saturates, for holds that were stored with any time.
- Segments that an earlier release stored beyond it are left out of the extents, the default window of `status` and the backfill.
- `checkDecodedSize` walks the tokens beside the Go types, and refuses a model whose slices would exceed 256 MiB before any is allocated.
- A panic in a worker of the solver, the final check, a block's build or scan, a hedged call or a call of a collector to itself now ends
  one request. The solver no longer returns a problem to its pool after a panic.

**Tests.** `TestQueryEndsBeforeTimeArithmeticOverflows`, `TestUploadAtTheEndOfTimeIsRefused`,
`TestParseRefusesHugeArraysBeforeItAllocatesThem` and `TestPanicOfACallIsItsError` fail without the fix.

**Cost.** One more pass over a model file when it is loaded.
