# The agent captured uploads whose remote port, or both addresses, its host translated

Found by an independent tester (a model) of the agent's fixes; also in `170a731`.

- **How it showed.** An interface with only uploads yielded over 300 stored packets in 20 s, at a growing rate.
- **Cause.** A frame had to have the socket's local address and remote port.
- **Fix.** The SYN that leaves the reserved local port during the dial gives the translated endpoints. The port alone would also match another host's connections.
- **Test.** `TestUploadWithTranslatedAddressesAndRemotePortIsExcluded` failed before.

**A regression**, found by an independent tester (a model) of the change: another host's connection from the port number of an upload, during its dial, was omitted without a sign. The SYN must now have an address of this host.
`TestConnectionOfAnotherHostFromThePortOfAnUploadIsCaptured` failed before; the case and its control hold.

**A translated local port, or a source address of no interface.** An independent tester (a model) of these changes found the second. The SYN does not identify either upload, so the agent now also compares the first
64 bytes that follow a SYN of the dial with those that it has written. On real processes, 14 packets were stored in 20 s in each case, in place of over 300.
`TestUploadWithTranslatedEndpointsIsRecognizedByItsFirstBytes` fails without the fix. The cost is one table lookup for each TCP frame.

**Open** (`translated-upload`). The handshake of such a connection is still captured, since its SYN cannot be told from that of an application that connects at the same time. Nothing grows.
`TestUploadWithATranslatedLocalPortIsExcluded` and `TestUploadWithARoutedSourceAddressIsExcluded` are expected to fail.

**An overwritten SYN.** A model found by reading that one SYN of another connection, with the same port modulo 1,024, replaced that of an upload whose socket was not yet known. That upload was then captured.
The agent now keeps the last 8,192 SYNs in order, in about 1 MB. `TestSYNOfAnUploadOutlastsThoseOfOtherConnections` failed before.
An independent tester (a model) of the agent's fixes showed it on real processes with TLS, in 3 of 4 runs. That script passed in 6 of 6 afterwards. A socket that is first used after 8,192 further SYNs is still not recognized
(`TestUploadThatIsFirstUsedAfterManyOtherSYNsIsExcluded`, an expected failure). Adding the socket when its dial returns was not tried: by reading,
failed handshakes with a paused collector would then evict the sockets in use from the table of 256.
