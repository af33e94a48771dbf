# A capture that started within a blocked flow blamed its healthy host

**Found by** an independent tester (a model) of the decoding (`decoding-capture-started-in-outage-blames-healthy-host`).

**How it showed.** Eight of 33 `complete` answers took calls that were queued behind an interrupted link for timeouts within their healthy host, at 0.55 to 0.85.

**Cause.** A block opens at a retransmission. The first one in the capture looked like a new write, and the second came 3.3 s later.

**Fix.** A new write is acknowledged or repeated within a tile. If the first packet of a connection in a capture is a write, and neither tap shows an answer by the end of the next tile, it opens a block (`FindUnansweredWrite`).

| Option | Outcome |
|---|---|
| A hidden timeout names the time before the capture | Wrong causes fell from 8 to 2, and complete answers from 33 to 27 |
| An unanswered first write opens a block | Chosen: 0 wrong causes, and 33 complete answers |
| A hidden timeout is partial until every other instance of its callee has answered | Not built: without `peers`, most never do, so every hidden hang in a capture's first two minutes would be partial |

**Test.** `TestCaptureThatStartsWithinABlockBlamesNoHealthyHost`, whose first half failed before. Tuned on seed 6.

**What remains.** Until the capture holds a retransmission, the flow looks idle. That is the second half of the test. On seeds 6 to 9, a start 0.5 or 1.5 s into the fault gives no wrong host in 405 complete answers, as before.
At 3.3 s, 2 of 121 do (3 before).

**Cost.** Only a TCP connection with a write and no answer in one tile, and no packet in the next, searches its earlier tiles.

## A long round trip

**Found by** a model, in the code of this fix. With a round trip of 320 or 600 ms, the first captured call to a hung server was `unacknowledged`, although its acknowledgement followed.

**Fix.** The write opens no block if the connection's next packet, within a second, acknowledges it. Asking the peer's tap for its acknowledgement was not built: it also holds one if only the way back is interrupted.

**Test.** `TestFirstCapturedWriteOnALongRoundTripIsNoBlock` failed before. **Cost.** The tile after such a write is final up to 0.75 s later.
