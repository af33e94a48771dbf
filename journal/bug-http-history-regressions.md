# Regressions of the longer HTTP history and of the stall rule

**Found by** an independent tester (a model) of the fixes of 6.1, 6.2 and 6.4. Every answer was `complete`, and 170a731 was right.

| How it showed | Cause | Fix |
|---|---|---|
| A request after 40 s of one-byte keep-alive probes was absent. | The probe passed for a part of a body, within which no message starts. | A request may follow a lone first byte. |
| After a 205 without a length, or a request with an excessive one, later exchanges vanished for 40 s. | That body swallowed the whole history. | It ends where its sender starts a new message in return to one of the other side. |
| After a surplus response, later calls were `unanswered`. | Responses were counted from the SYN, so the last seemed to have no request. | The count holds only while each response acknowledges its request. |
| A missed message beside a pipelined HEAD hid the later responses. | The response to the HEAD seemed to answer a GET, so its length covered them. | A pipelined response has no body if a status line follows its header, and the requests have a HEAD or a hole. |
| After `100 Continue`, a body that is an HTTP request shifted all later replies (170a731 shifted one). | Any bytes of the server passed for a refusal of the body. | An interim response alone is none (`TestBodyAfterAContinueResponseIsNoRequest`). |
| A caller that left a large body unread for 300 ms and closed had no reply. | A full receive window passed for a stalled server. | An RST after 32 KiB of the response is no stall, since a caller that has read everything sends a FIN. |

**Tests.** Six cases of `TestHTTPFramingOfOrdinaryVariants`, `TestSurplusResponseHidesNoLaterResponse` and `TestMissedMessageBesideAPipelinedHEADHidesNoLaterResponse`.

**Cost.** Not measured. The segments of a body without chunks are scanned once more.

**The receive window.** A size cannot show who has stopped a body. On real sockets, a caller that reset a body 0.4 s after it had stalled at 200 kB had a success, and one that left a body
unread behind a receive buffer of 4 KiB was `unanswered`. Each connection now keeps its latest and its greatest window of a tile, and a window below half of the greatest is full
(`http_window.go`); both runs are then right. The size and the window probes decide only if the tap has missed the last acknowledgement. The tests are `TestReceiveWindowShowsWhoHasStoppedABody` and
`TestResetOfALargeStalledBodyWithAnOpenWindowIsNoSuccess`. The stored format is unchanged. `BenchmarkDecode` of a segment took 12.1 and 15.1 ms instead of 10.4 and 12.8 ms, on a busy machine;
the change of `BenchmarkStages/parse-*` was within the noise.

**Left.** A response with an excessive `Content-Length` still covers the later ones; a client that follows the standard reads it in the same way.
