# The Wireshark filter of an ICMP error matched no packet

**Found by** an independent tester (a model) of the clients (`clients-icmp-evidence-filter-matches-nothing`).

**How it showed.** tshark found nothing with the `filter` in the `abort` of a `host_unreachable` call.

**Cause.** The error is an event on the reverse flow, and its filter named that flow's source port. The error quotes the rejected packet, in which that is the destination port.

**Fix.** The filter of an ICMP error names `dstport`, on TCP and on UDP.

**Test.** `TestFilterOfAnICMPErrorNamesTheQuotedDestinationPort`.
