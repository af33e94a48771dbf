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

**Left.** Segments do not keep their window, so a caller that resets a truly stalled body of over 32 KiB (`SO_LINGER` of 0) is recognized only after 1 s, by a final PSH and the lack of a window probe. An earlier reset is a success, as in 170a731 (`TestResetOfALargeStalledBodyWithAnOpenWindowIsNoSuccess`, an expected failure). The limit was 8 KiB
at first, which a tester showed to be wrong for 20 kB; the true fix is to keep the window. A response with an
excessive `Content-Length` still covers the later ones; a client that follows the standard reads it in the same way.
