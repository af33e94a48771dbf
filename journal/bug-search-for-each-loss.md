# One burst of tap loss, or one killed server, cost minutes (bug 14.2)

Found by independent testers (models) of the limits and of the code: `limits-tap-loss-in-fast-transfer-is-cubic` and `review-killed-server-stalls-queries`.
Three idle collectors refused a trace of four steps after 9 s, and kept computing. The second tester also measured 67 CPU seconds in `FindDisconnection`.

## Cause

Searches ran once for each missed segment, hole, closed connection or lost datagram, and each scanned a whole tile or more. A computation is cancelled between tiles, so none of them could be.

## The test came first

`tests/growth` doubles both factors of each product, and allows 2.5 times the work and the allocated bytes. Time is too noisy for that limit, and counters in the product would count only the loops that someone thought of.
So the test builds itself with coverage counters, and sums the executed statements. On a failure it prints the blocks that grew. That found four scans that no case names: `copySearch.searchTile`, `isDelivered`, `scanHoles` and `findUnfilled`.

| Scenario | Million statements before, at scale 1 and 2 | After |
|---|---|---|
| Stream, one burst | 216, 1,596 | 14, 28 |
| Stream, scattered loss at either tap | 266, 1,769 | 18, 36 |
| Stream, loss at both taps | 60, 209 | 18, 38 |
| Datagrams, scattered loss | 33, 108 | 16, 36 |
| Datagrams, loss at both taps | 37, 131 | 8, 16 |
| Killed server | 67, 253 | 6, 12 |
| Disconnected caller | 198, 489, and 859 and 2,734 MB | 26, 51, and 53 and 105 MB |

Five scenarios that I added afterwards, with uploads of full segments, retransmissions and calls, grow 1.7 to 2.1 times without a further change.

## Fix

- `flow.SegmentIndexes` holds the running maximum and minimum of a list's numbers, so a binary search narrows it even with retransmissions. It changes no result. A list whose numbers can wrap is still scanned.
- `link.InsertSegments` merges a tile's recovered segments in one pass, and compares each own segment once with the peer's merged ranges. Those now span the peer's tile, not 20 ms.
- The calls that a close ends share one index of replies for each pool. The old filter of sibling connections also had the wrong direction at the callee's tap, which is why it decoded the healthy neighbour at all.
- A flow's traffic is summarized once, not for each hole. The silence before and after a tile is a cached stage, whose horizon now counts from the tile and not from the call.

My first datagram scenario had 8-bit numbers and cost 1,613 million statements, which I took for the same scans. It was another bug: a flow that wraps several times in a tile counted as sorted, so no datagram matched its copy.

I added no checks of the context inside these loops: a tile now costs time in proportion to its packets. Both cases hold, with 3 CPU seconds for all their queries.

## Left

By the code, these still cost a product: `findCapturedBound` for datagrams on a link with latency, `callSearch.scanCalls` for aborts among calls of the same two components,
and `measureConnectivity` for each lost datagram. *pool-outage-cost* lies in the solver, and is unchanged.

## Cost on healthy traffic

This counts all fixes of part 14 together. On a loaded machine, three alternating runs of each benchmark differed by about 30%, so their times show nothing.
One iteration of each, with its set-up, executes these million statements of the engine:

| Benchmark | Before | After |
|---|---|---|
| `observe`, `BenchmarkReadTiles` | 400 | 412 |
| `decode`, `BenchmarkHTTP` | 101 | 107 |
| `decode`, `BenchmarkGRPC/rate=100` | 144 | 146 |

Of 2,500 wire variants of `quick.corpus` from the unused seed 914000, 38 fail and 449 are partial, before and after.
