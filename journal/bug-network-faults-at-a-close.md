# Lost resets, early responses and stalled chunks gave wrong traces

**Found by** an independent tester (a model) of the clients, with real sockets. The tests are in `engine/query/journey_close_test.go`, unless another is named.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `clients-late-reset-invents-failure` | The network lost the callee's RSTs for 3 s. The last became a failure of its own, with a gap at a tap that had missed nothing. | A lost RST was recovered at the caller if that sent nothing for a tile, and the two ends of an abort were sought within 2.1 s. | An RST is not recovered while the caller retransmits. The lookup follows the repeated closes. | `TestResetThatArrivesAfterAnOutageIsOneAbort` |
| `clients-reset-after-lost-reply` | The network lost a reply, but not the RST after it. The call was a `timeout` after 2 ms. | The reply could lie in the bytes before the RST. | A repeated acknowledgement, and a second RST with its number, show that it never arrived. | `TestResetAfterALostReplyAbortsTheCall` |
| `clients-early-response-breaks-pcapng` | A response before its request had evidence at a time without a packet, so `export` failed. | Its time was moved behind the request. | The event keeps its capture time too. | `TestEvidenceOfAResponseBeforeItsRequestIsItsPacket` |
| `clients-stalled-chunked-response-is-success` | A caller timed out within a chunked body, and the call was a success. | Any chunked body might be a watch. | It is treated as a body with a length, unless its media type is that of a feed. | Three cases of `TestHTTPFramingOfOrdinaryVariants` |

**Cost.** A watch of type `application/json` that its caller ends within `--max-activation`, after 100 ms of silence, is `unanswered`: it gives the same packets as that timeout.
An abort that only the callee's tap holds is final 4 s after the caller's last retransmission.
