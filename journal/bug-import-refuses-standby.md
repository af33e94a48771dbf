# The import of a standby's capture needed `--force`

**Found by** a maintainer (a model), with the case `address-failover`, and by reading. An independent tester (a model) of the core also found the broadcasts: `core-import-refuses-capture-with-broadcasts`.

**How it showed.** `agent --read` exited 2 with "no packet has an address of host", or "this is a capture of" a peer.

**Cause.** Broadcasts counted as traffic between other hosts, and they can be most of an idle standby's packets. A listed address with a zone or in IPv4-mapped form matched no packet.

**Fix.** Broadcasts are skipped like multicast, and listed addresses are normalized.

**Tests.** `TestImportAcceptsAnIdleStandbyThatReceivesBroadcasts` and `TestImportRecognizesAnIPv4MappedAddress` failed before.

**Open** (`standby-import`). A standby that used a service address which the deployment lists only for the primary is still refused. In `address-failover`, the files of both hosts have only that address and one
client, with equal link addresses. The standby's own file and the primary's file under the standby's name are thus the same input, and the second must be refused.
`TestImportAcceptsAStandbyWithAnUnlistedServiceAddress` is expected to fail.

**Cost**, found by an independent tester (a model) of the cluster's fixes. A capture of only broadcasts is accepted under the name of any known host. The captures of their sender and of an idle
standby that receives them have the same frames.
