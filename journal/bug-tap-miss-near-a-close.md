# One tap's miss changed the outcome of a closed connection

**Found by** an independent tester (a model) of the clients and connectors. Every answer was complete. The tests are in `engine/query/journey_miss_at_close_test.go`, and failed before. The cases and their controls hold.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A late reply was `network_loss` if the caller's tap missed it and its RST (a regression). | Only an RST in the receiver's tap proved a delivery. | One in the sender's tap does too, if the receiver had sent its FIN. Without that condition, a firewall's RST passed for one. | `TestResetInTheSendersTapProvesTheDeliveryOfALateReply` |
| An aborted or timed-out `binary` call was `unanswered` after a tap had missed another reply. | The decoder reads distant tiles without their repair, so that tap has no abort. | The other tap's abort counts. The caller's next packet tells a timeout from an abort. | `TestMissedReplyToAnotherCallChangesNoOutcomeOfAClose` |
| An unanswered call got a lost reply, and `search` omitted it. | A burst of another connection after the callee's FIN could hold the reply. | No loss without a hole counts once that FIN is captured. | `TestBurstAfterTheCalleesFINHoldsNoReply` |
| A refused attempt whose SYN and RST the caller's tap missed was a trace of its own. | Recovered segments without a payload needed another loss nearby, since a firewall may have sent them. | The host's own SYN and its RST confirm each other, unless the tap has that SYN under another port. | `TestRefusalThatTheCallersTapMissedStaysInItsTrace` |
