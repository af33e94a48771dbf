# One tap's miss changed the outcome of a closed connection

**Found by** an independent tester (a model) of the clients and connectors. Every answer was complete. The tests are in `engine/query/journey_miss_at_close_test.go`, and failed before. The cases and their controls hold.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A late reply was `network_loss` if the caller's tap missed it and its RST (a regression). | Only an RST in the receiver's tap proved a delivery. | One in the sender's tap does too, if the receiver had sent its FIN. Without that condition, a firewall's RST passed for one. | `TestResetInTheSendersTapProvesTheDeliveryOfALateReply` |
| An aborted or timed-out `binary` call was `unanswered` after a tap had missed another reply. | The decoder reads distant tiles without their repair, so that tap has no abort. | The other tap's abort counts. The caller's next packet tells a timeout from an abort. | `TestMissedReplyToAnotherCallChangesNoOutcomeOfAClose` |
| An unanswered call got a lost reply, and `search` omitted it. | A burst of another connection after the callee's FIN could hold the reply. | No loss without a hole counts once that FIN is captured. | `TestBurstAfterTheCalleesFINHoldsNoReply` |
| A refused attempt whose SYN and RST the caller's tap missed was a trace of its own. | Recovered segments without a payload needed another loss nearby, since a firewall may have sent them. | The host's own SYN and its RST confirm each other, unless the tap has that SYN under another port. | `TestRefusalThatTheCallersTapMissedStaysInItsTrace` |

An independent tester (a model) of these fixes found three more cases, all also in `170a731`:

| Case | How it showed, and its cause | State | Test |
|---|---|---|---|
| `unrelated-miss-hides-unanswered-binary-call` | A miss on another peer's connection became the reply to the first call of a closed `binary` connection, since a reply may use another connection. | Fixed: after the callee's FIN, that needs a packet of another connection with the same address near the call. | `TestUnrelatedMissHoldsNoReplyOnTheOnlyConnectionOfACaller` |
| `missed-close-makes-cut-response-a-success` | One tap missed an RST after 600 ms of silence. It was not recovered, so the aborted call kept a success reply, or was not the cause. | Fixed: a close is kept if both its sequence numbers continue the host's tap within `--max-activation`, and the host sends nothing after an RST. Live answers about the tile of such an RST wait for that. An RST that a firewall injects or the network loses gives the same captures if the host then stays silent, and counts as missed. | `TestLateResetThatOneTapMissedCutsItsResponse` |
| `busy-tap-miss-of-slow-call-splits-trace` | A busy host's tap missed a slow call on an idle connection, and its acknowledgement. Its hole shows only two tiles later, so the peer is not consulted and the trace is split. | Open (`silent-burst`); see below. | `TestSlowCallThatABusyTapMissedStaysInItsTrace` |

**The attempt at `silent-burst`, undone.** A busy host consulted its peers for the rest of a tile after each received request that it had not answered by the end of the next tile. The case and its test passed, but:

- At 285 requests a second without loss, one call of 600 ms made the answer about an unrelated fast request await 250 ms more of the callee's capture.
- Of 1,419 scripted exchanges with and without a loss burst on a busy host, 3 became right and 2 wrong. The start of a cut response was recovered without its later close, and counted as a success.

A busy host also recovers no late close unless something else makes it consult that peer.

**A missed part of a cut `binary` reply** (`missed-part-of-cut-binary-reply-moves-cause`, by an independent tester, a model) made the caller its own cause. The tile of the close read the reply's tile unrepaired,
and its hole could hold a whole reply. That tile is now decoded again with the repaired packets around the hole's acknowledgement. `TestMissedPartOfACutBinaryReplyKeepsItsCallTheCause` failed before.
