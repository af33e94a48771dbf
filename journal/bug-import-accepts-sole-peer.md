# The capture of a host's only peer passed for its own

Found by an independent tester (a model) of the clients: `clients-import-accepts-capture-of-sole-peer`. The file of a back end was imported as that of its caller, and a complete answer had 0 of 40 requests.

**Cause.** The import refused a file only if most of its packets were between a peer and third hosts. Here 31 of 195 were.

**Fix.** If all packets of the host are with one peer, the import is refused once that peer sends datagrams to a third host, or has packets with third hosts in both directions.
My first version refused any foreign packet of that peer. But a switch floods a gateway's segments for a lost back end to the other back ends, whose only peer it is.

**Test.** `TestImportRefusesTheCaptureOfTheSolePeer` failed before. In the case, the import now exits with status 2, and the cluster's answer is partial.

**Cost.** A right file with one peer and flooded datagrams of that peer needs `--force`.

**Left.** The case still fails for a query of the files. A right capture with flooded datagrams has the same frames, and a query has no `--force`, so the same rule would make healthy hosts partial. It was not built.

## A second address of the host

An independent tester (a model) of inputs found `inputs-import-refuses-host-with-second-address`, a regression of this rule: the sole peer also called an unlisted address of the host, which counted as a third host.

**Options.** The addresses are the same as in the peer's own capture. Dropping the rule for TCP would accept that capture again, and MAC addresses are equal behind a router. Neither was built.

**Fix.** In a TCP handshake, the end at the tap responds at once, and the other after a round trip. The rule does not apply to a peer that responds slower in most of its handshakes. The error also names an unlisted address as a reason.

**Test.** `TestHandshakesTellASecondAddressFromAThirdHost`, with the peer as client and as server, failed before. The case holds.

**Left.** Without a handshake in the file, or if most packets use the unlisted address, the import still needs `--force`.
