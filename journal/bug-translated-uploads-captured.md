# The agent captured uploads whose remote port, or both addresses, its host translated

Found by an independent tester (a model) of the agent's fixes; also in `170a731`.

- **How it showed.** An interface with only uploads yielded over 300 stored packets in 20 s, at a growing rate.
- **Cause.** A frame had to have the socket's local address and remote port.
- **Fix.** The SYN that leaves the reserved local port during the dial gives the translated endpoints. The port alone would also match another host's connections.
- **Test.** `TestUploadWithTranslatedAddressesAndRemotePortIsExcluded` failed before.
- **Open** (`translated-upload`). If the host translates both the local port and the remote endpoint, the SYN cannot be told from that of an application that connects at the same time.
  `TestUploadWithATranslatedLocalPortIsExcluded` is expected to fail. Matching by payload or by the connection tracking table was not tried.

**A regression**, found by an independent tester (a model) of the change: another host's connection from the port number of an upload, during its dial, was omitted without a sign. The SYN must now have an address of this host.
`TestConnectionOfAnotherHostFromThePortOfAnUploadIsCaptured` failed before; the case and its control hold.

An independent tester (a model) of these changes found the cost: an upload whose source is translated to an address of no interface is captured again
(`TestUploadWithARoutedSourceAddressIsExcluded`, an expected failure).
