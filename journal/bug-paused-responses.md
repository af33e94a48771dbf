# A hung chunked body was a success, and healthy responses were `unanswered` (bug 6.4)

**Found by** independent testers (models) of the clients and of the fixes of part 6. The tests are cases of `TestHTTPFramingOfOrdinaryVariants`.
With the fourth and fifth fix reverted, five of their six cases fail; with the last one reverted, three of its five. The others are controls.

| How it showed | Cause | Fix |
|---|---|---|
| A callee hung within a chunked body on an open connection, and the call was a success. | Any chunked body might be a watch. | A watch pauses only after a whole chunk and a whole line (`decode/http_feed.go`). Any other pause of `--max-activation` leaves the call without a reply. |
| A caller ended a watch of type `application/json`, and the call was `unanswered` (`closed-chunked-stream-is-unanswered`; a regression). | Only the media type marked a feed. | Whole lines do too, if they are JSON or have paused half as long before. |
| The tap missed the end of a reply and its acknowledgement on an idle connection, and the call was `unanswered` (`missed-reply-tail-is-unanswered`; a regression). | Silence alone counted as a hang. | The captured bytes must be acknowledged or retransmitted (`hangsAt`), for `binary` too. |
| An idle feed of JSON values or binary records without newlines was `unanswered` (`idle-feed-without-newline-is-unanswered`; a regression of the first fix). | Only a newline ended a record. | Balanced brackets do too (`scanChunks`), as does any chunk of `application/octet-stream`, or of a body without lines that has paused for 1 s before. |
| A timeout after a newline within an open JSON array was a success (`timeout-within-json-is-success`; a regression of the second fix). | Only the last byte of the line was tested. | A body with an open bracket is a feed only if it has paused before. |
| A feed in one JSON array with records under 1 s apart was `unanswered` (`json-array-feed-is-unanswered`; a regression of the previous fix). | The earlier pause had to last 1 s. | A pause of 100 ms or a duration of 1 s suffices (`isIncrementalFrom`), and a whole element needs no newline. A close after over twice the longest pause remains a timeout. |

**Left.** Each row gives the same packets in both situations. `TestHangAfterAWholeLineOfJSONIsNoSuccess` is expected to fail for the first.

| Taken for | But may be |
|---|---|
| An idle watch of type `application/json`: a success | A callee that hangs after it has flushed its header, a whole JSON value or a chunk of binary data |
| An idle feed in a JSON array that has lasted 1 s or paused for 100 ms: a success | A slow callee that hangs after a whole element or line, while its caller keeps the connection open |
| An idle feed whose output buffer was flushed within a record, if it is text without lines that has paused for 1 s, or starts with a bracket and has none open: a success | A callee that hangs within an XML tag or a log line (`hang-within-text-record-is-success`). No fix was made, since it would give such a healthy feed a failure. `TestHangWithinATextRecordIsNoSuccess` is expected to fail. |
| A caller that times out after the header of a chunked body: `unanswered` | One that ends a watch before its first event |
| A callee that hangs after an acknowledged part of its reply: `unanswered` | A tap that misses exactly the rest and its acknowledgement, on a connection that is then idle for `--max-activation` |

Brackets are not counted in a body that is compressed or of which the tap lacks a part. Only its last bytes decide.

**An open regression**, found by an independent tester (a model) of these fixes. A feed in one JSON array that is idle for the longest activation after a first burst, or after a number, is `unanswered`; `170a731` gave
a success, but also for every hang. Within that time the two have the same packets. `TestJSONArrayFeedThatIsIdleAfterABurstIsASuccess` is expected to fail.
