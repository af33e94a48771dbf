# The reset of a FIN made a lost reply a tap's miss

**Found by** an independent tester (a model) of the changes. It was a regression of the fix for discarded replies.

**How it showed.** A caller timed out and closed, and the network lost the reply. The callee's FIN arrived and was reset. The reply was shown as delivered or `unknown`, with a `capture_loss` gap.

**Cause.** Any RST within 10 ms passed for the answer to the absent segment, and an RST in the sender's tap ruled out `not_delivered`.

**Fix.** Each captured payload or FIN accounts for one RST, and only a further one proves that the absent segment arrived (`hasResetFor`). The stitcher relies on that result alone.

**Test.** `TestResetOfAFINProvesNoDeliveryOfTheReply` failed before.
