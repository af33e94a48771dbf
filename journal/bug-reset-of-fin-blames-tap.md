# The reset of a FIN made a lost reply a tap's miss

**Found by** an independent tester (a model) of the changes. It was a regression of the fix for discarded replies.

**How it showed.** A caller timed out and closed, and the network lost the reply. The callee's FIN arrived and was reset. The reply was shown as delivered or `unknown`, with a `capture_loss` gap.

**Cause.** Any RST within 10 ms passed for the answer to the absent segment, and an RST in the sender's tap ruled out `not_delivered`.

**Fix.** Each captured payload or FIN accounts for one RST, and only a further one proves that the absent segment arrived (`hasResetFor`). The stitcher relies on that result alone.

**Test.** `TestResetOfAFINProvesNoDeliveryOfTheReply` failed before.

**After an idle time.** An independent tester (a model) of the clients and connectors found the same result for a reply that came 600 ms after the close (`lost-late-reply-blames-tap`; `170a731` does not have it). The FIN revealed
a hole across idle tiles, and such holes were never tested for their acknowledgement. One that only a single RST follows, and that the sender's tap fills, is now no tap loss (`isNetworkLoss`).
`TestLateReplyThatTheNetworkLostIsNoTapLoss` failed before. The case and its control hold.

An independent tester (a model) of that change found a regression: if the tap missed the reply and its RST but held the FIN and its RST, the reply was a network loss. The sender's two RSTs now count,
since the search for the caller's FIN passes over its RSTs (`TestResetInTheSendersTapProvesTheDeliveryOfALateReply`, which failed before).
