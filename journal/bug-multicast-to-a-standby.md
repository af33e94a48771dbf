# Multicast to a component on its standby showed a false move

**Found by** a model, from a lead of the bug list.

**How it showed.** After a failover, a multicast message was still given to the primary host, and the standby ignored it. No range was named, although the handler's messages then have no trigger.

**Cause.** Every member of the group captures the datagram, so the decoder assigns it by the deployment.

**Fix.** The tile is `not_understood` at the sender, the primary and the standby if the receiver sends from a standby host within 2.25 s (`observe/multicast.go`). The message is not reassigned: that needs
one decision of all three hosts for each datagram.

**Test.** `TestMulticastToAComponentOnItsStandbyIsNotUnderstood` failed before.

**Cost.** A host with multicast for a component that has standby hosts reads their taps, and awaits them. **Left.** A receiver that sends nothing leaves identical captures on either host, and is shown on the primary
(`TestMulticastToASilentComponentOnItsStandbyIsNotGivenToThePrimary`, an expected failure).
