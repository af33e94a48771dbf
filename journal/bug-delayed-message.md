# A message whose later segment was retransmitted split its trace

**Found by** an independent tester (a model), of the core: `core-retransmitted-part-splits-trace`.

**How it showed.** The second segment of a call arrived 612 ms after the first. The handler's own call was an `unmodeled` root, and the failure was blamed on the handler.

**Cause.** A message lies in the tile of its first byte. The tile in which it became readable saw only 250 ms back, and its search for causes went by that first time too.

**Fix.** A tile with an unexplained message also looks for messages that become readable in it: 1 s back, and in the tiles of the slow calls that it answers. That includes delayed replies.

**Test.** `TestRunContinuesWhenItsDelayedMessageBecomesReadable` (`engine/infer`) failed before. The script and its control hold.

**Cost.** Such a tile reads three more observations, and at most twelve. **Left.** An event whose last byte is over 1 s late (`TestRunContinuesAfterAnEventWhoseLastByteIsOverASecondLate`, an expected failure), and a call of that kind whose reply is not within 250 ms of the tile, still split their trace. So may such a reply, although a run with one open call stayed whole for delays of up to 20 s.
