# A hung chunked body was a success, and healthy responses were `unanswered` (bug 6.4)

**Found by** independent testers (models) of the clients and of the fixes of part 6. The tests are cases of `TestHTTPFramingOfOrdinaryVariants`.

| How it showed | Cause | Fix |
|---|---|---|
| A callee hung within a chunked body on an open connection, and the call was a success. | Any chunked body might be a watch. | A watch pauses only after a whole chunk and a whole line (`decode/http_feed.go`). Any other pause of `--max-activation` leaves the call without a reply. |
| A caller ended a watch of type `application/json`, and the call was `unanswered` (`review1-closed-chunked-stream-is-unanswered`; a regression). | Only the media type marked a feed. | Whole lines do too, if they are JSON or have paused half as long before. |
| The tap missed the end of a reply and its acknowledgement on an idle connection, and the call was `unanswered` (`review1-missed-reply-tail-is-unanswered`; a regression). | Silence alone counted as a hang. | The captured bytes must be acknowledged or retransmitted (`hangsAt`), for `binary` too. |

**Left.** Each row gives the same packets in both situations. `TestHangAfterAWholeLineOfJSONIsNoSuccess` is expected to fail for the first.

| Taken for | But may be |
|---|---|
| An idle watch of type `application/json`: a success | A callee that hangs after it has flushed its header or a whole line of JSON |
| A caller that times out after the header of a chunked body: `unanswered` | One that ends a watch before its first event |
| A callee that hangs after an acknowledged part of its reply: `unanswered` | A tap that misses exactly the rest and its acknowledgement, on a connection that is then idle for `--max-activation` |
