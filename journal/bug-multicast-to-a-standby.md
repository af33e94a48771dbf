# Multicast to a component on its standby showed a false move

**Found by** a model, from a lead of the bug list.

**How it showed.** After a failover, a multicast message was still given to the primary host, and the standby ignored it. No range was named, although the handler's messages then have no trigger.

**Cause.** Every member of the group captures the datagram, so the decoder assigns it by the deployment.

**Fix.** The tile is `not_understood` at the sender, the primary and the standby if the receiver sends from a standby host within 2.25 s (`observe/multicast.go`). The message is not reassigned: that needs
one decision of all three hosts for each datagram.

**Test.** `TestMulticastToAComponentOnItsStandbyIsNotUnderstood` failed before.

**Cost.** A host with multicast for a component that has standby hosts reads their taps, and awaits them.

## A receiver that sends nothing

It was still shown on its primary host, although other packets showed the failover. A unicast message to it now counts too, if the
standby's tap has one and the primary's tap has none (`runsOnStandby`). The first row of `TestMulticastToASilentComponentIsPartialIfOtherMessagesShowItsFailover` failed before; the others stay complete.

**An attempt that was undone** also counted a message from another component of its primary host. An independent tester (a model) of the change showed that the hot standby of such a
component then made 12 of 20 healthy windows partial (`sibling-hot-standby-makes-multicast-partial`).

**Left** (`silent-standby`). Without such a message, two situations give identical captures: both hosts are in the group, and the silent receiver runs on the primary, or on the standby. It is shown on the primary
(`TestMulticastToASilentComponentOnItsStandbyIsNotGivenToThePrimary`, an expected failure).
