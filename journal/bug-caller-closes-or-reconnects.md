# A discarded reply, a lost SYN and a cut call gave wrong traces

**Found by** an independent tester (a model) of the clients. Its scripts were lost, so `engine/query/journey_close_test.go` rebuilds the four finds. Every answer was `complete`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A caller timed out and closed, and reset the late reply. The call was a success, unless the caller's own run showed the timeout, and `--failures` omitted it in either case. | A captured reply counted as read. | A reply whose first byte the caller never acknowledges, after its FIN and before its RST, is marked as discarded (`decode/discard.go`, both TCP codecs). Its call is a `timeout` in traces, `--failures` and `search`. | `TestCallerWithoutATapThatResetsTheReplyHasATimeout`, `TestCallWhoseReplyTheClosedCallerResetsIsATimeoutFinding`; the control is `TestReplyAfterAHalfCloseIsASuccess` |
| If the caller's tap had missed that reply, it was a `network_loss`. | Only an acknowledgement proved delivery. | So does an RST in the receiver's own tap, within 10 ms, whose sequence number is the acknowledgement of the segment. | `TestReplyThatTheClosedCallerResetsIsATimeout` |
| A lost SYN or SYN-ACK put the call into a trace of its own. | The call was sent 1 s or more after the message that caused it. | At the sender, a message that waited for the handshake has the time of the first SYN (`decode/handshake.go`). The two ends are joined as those of a retransmitted message are. | `TestCallAfterARetransmittedSYNStaysInItsTrace` |
| A binary call within which the connection ended left no step. | A message that no tap held whole counted as lost. | The close shows that the rest was never sent, so the call is observed. | `TestBinaryCallThatItsSenderCutsIsUnanswered`, `TestBinaryCallThatItsCalleeCutsIsAborted` |

**Cost.** Each outgoing connection tests the port filters of 4 s before it. A tile that ends with unacknowledged payload searches the latest segment of the receiver.

**Left.** A caller that closes after the reply has reached its kernel has acknowledged it, which gives the packets of a caller that has read it.
A caller that half-closes, reads the reply and then sends an RST without an acknowledgement within two tiles has a `timeout` if every tap missed its acknowledgement of the reply.
The captures then hold its FIN, the reply and its RST, as those of a caller that had closed do (`half-close`). An RST that carries an acknowledgement is told apart.
`TestReplyAfterAHalfCloseWithAMissedAcknowledgementIsASuccess` has both, the first as an expected failure.
