# The capture of a host's only peer passed for its own

Found by an independent tester (a model) of the clients: `clients-import-accepts-capture-of-sole-peer`. The file of a back end was imported as that of its caller, and a complete answer had 0 of 40 requests.

**Cause.** The import refused a file only if most of its packets were between a peer and third hosts. Here 31 of 195 were.

**Fix.** If all packets of the host are with one peer, the import is refused once that peer sends datagrams to a third host, or has packets with third hosts in both directions.
My first version refused any foreign packet of that peer. But a switch floods a gateway's segments for a lost back end to the other back ends, whose only peer it is.

**Test.** `TestImportRefusesTheCaptureOfTheSolePeer` failed before. In the case, the import now exits with status 2, and the cluster's answer is partial.

**Cost.** A right file with one peer and flooded datagrams of that peer needs `--force`.

**Left.** The case still fails for a query of the files. A right capture with flooded datagrams has the same frames, and a query has no `--force`, so the same rule would make healthy hosts partial. It was not built.
