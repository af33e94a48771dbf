# Lost control segments, early responses and stalled replies gave wrong traces

**Found by** an independent tester (a model) of the clients, with real sockets. The tests are in `engine/query/journey_close_test.go`, unless another is named.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `clients-late-reset-invents-failure` | The network lost the callee's RSTs for 3 s. The last became a failure of its own, with a gap at a tap that had missed nothing. | A lost RST was recovered at the caller if that sent nothing for a tile, and the two ends of an abort were sought within 2.1 s. | An RST is not recovered while the caller retransmits. The lookup follows the repeated closes. | `TestResetThatArrivesAfterAnOutageIsOneAbort` |
| `clients-reset-after-lost-reply` | The network lost a reply, but not the RST after it. The call was a `timeout` after 2 ms. | The reply could lie in the bytes before the RST. | A repeated acknowledgement, and a second RST with its number, show that it never arrived. | `TestResetAfterALostReplyAbortsTheCall` |
| `clients-early-response-breaks-pcapng` | A response before its request had evidence at a time without a packet, so `export` failed. | Its time was moved behind the request. | The event keeps its capture time too. | `TestEvidenceOfAResponseBeforeItsRequestIsItsPacket` |
| `clients-stalled-chunked-response-is-success` | A caller timed out within a chunked body, and the call was a success. | Any chunked body might be a watch. | It is treated as a body with a length, unless its media type is that of a feed. | Three cases of `TestHTTPFramingOfOrdinaryVariants` |
| `clients-partitioned-reply-blamed-on-caller` | The network lost a reply and the RST after it. The reply was a miss of the caller's tap, and the caller had stalled. | The RST was recovered, and left a hole. | An RST after undelivered payload is not recovered. | `TestReplyAndResetThatTheNetworkLosesAreNotDelivered` |
| `clients-connect-timeout-vanishes` | A connect timeout after a lost SYN-ACK was in no trace. | Any SYN-ACK counted as an established connection. | It does not if the caller repeats its SYN, ignores a repeated answer, or resets one after 250 ms. | Four cases of `TestFailedConnectionsBecomeEventsAtBothTaps` |
| `clients-delivered-syn-blamed-on-network` | A SYN that the callee had captured and answered was `not_delivered`. | The callee's tap had no event. | The lookup finds the packet, which is then evidence. The callee's tap alone cannot tell a lost SYN-ACK from a lost ACK, so it still has no event. | `TestSYNWhoseAnswerIsLostWasDelivered` |
| `clients-hang-within-reply-is-no-failure` | A callee hung within a reply. HTTP had a success, and `binary` a gap. | Only a close cut a reply. | So does `--max-activation` of covered time in which no later byte is sent or acknowledged, unless a full window explains it. | Cases of `TestHTTPFramingOfOrdinaryVariants` and `TestBinaryMessagesThatEndLate` |
| `clients-close-within-binary-call` | See [the cut call](bug-caller-closes-or-reconnects.md). | | | |
| `clients-lower-case-method-vanishes` | A request with the method `patch` and its 501 were absent. | Only upper case was a method. | Lower case is too. | A case of `TestHTTPFramingOfOrdinaryVariants` |

**Cost.** For watches, see [the later report](bug-paused-responses.md). An abort that only the callee's tap holds is final 4 s after the caller's last retransmission.
