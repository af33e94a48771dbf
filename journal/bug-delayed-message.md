# A message whose later segment was retransmitted split its trace

**Found by** an independent tester (a model), of the core: `core-retransmitted-part-splits-trace`.

**How it showed.** The second segment of a call arrived 612 ms after the first. The handler's own call was an `unmodeled` root, and the failure was blamed on the handler.

**Cause.** A message lies in the tile of its first byte. The tile in which it became readable saw only 250 ms back, and its search for causes went by that first time too.

**Fix.** A tile with an unexplained message also looks for messages that become readable in it: 1 s back, and in the tiles of the slow calls that it answers. That includes delayed replies.

**Test.** `TestRunContinuesWhenItsDelayedMessageBecomesReadable` (`engine/infer`) failed before. The script and its control hold.

**Cost.** Such a tile reads three more observations, and at most twelve.

## Over a second late

An event or a slow call that became readable more than 1 s after its first byte still split its trace.

| Cause | Fix |
|---|---|
| The search had a fixed distance. | A tile with an unexplained message also follows each connection whose first segment starts no message, or whose acknowledgement jumps over bytes of earlier tiles (`observe/delayed.go`). |
| A message behind a segment that the network had dropped counted as readable at once, unless the retransmission came within the next tile. | If the host answers it with a duplicate acknowledgement, the retransmission is sought for the longest activation, and at least 16 s. |

**Test.** `TestRequestThatBecomesReadableSecondsLaterKeepsItsCall` (`engine/query`) failed before for both causes. The former expected failure in `engine/infer` now gets its tiles from the fixture.

**Cost.** Deltas change. A tile that ends with a blocked connection is partial until the retransmission is flushed.
