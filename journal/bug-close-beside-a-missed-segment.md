# One missed segment changed the outcome of a close

**Found by** an independent tester (a model) of the clients, with real sockets. 170a731 has both bugs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A cut chunked response was a success if the tap had missed a segment of its body. | The body had to be contiguous. | Only the bytes after the last chunk whose size is known must be. | `TestCutChunkedBodyWithAMissedSegmentIsAborted` |
| A call was `aborted` if the tap had missed the caller's earlier FIN. | Only a captured FIN counted. | A close that acknowledges one number beyond the payload answers a FIN. | `TestCloseThatAcknowledgesAMissedFINAbortsNoCall` |

**Cost.** A missed last segment of one byte passes for a FIN, unless the caller's own FIN is in the tile of the close.

If the missed segment holds a chunk size, the response is cut if the stream ends without an empty line and no later request had arrived. The first test has that case.
