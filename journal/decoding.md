# Decoding and loss recovery

## Problem

Any collector must give the same messages for a host and a time, whatever it decoded before, on connections that have been open
for days and in captures with holes. A decoder that keeps state from the start of a connection cannot do that.

## Decisions

An alternative without figures was not built. The measured accuracy is in
[protocols](../docs/protocols.md) and [loss](../docs/loss.md).

| Decision | Alternative | Reason | Cost |
|---|---|---|---|
| Decode each 250 ms tile as a pure function, and read other tiles only as far as a connection needs them | Reassemble from the SYN on | No dependence on cache state or query boundaries | Framing is found again for each tile, from 6 earlier segments; every backward search needs a limit |
| Recover packets from the peer's tap, then decode | Merge the decoded messages of both taps | One implementation for all codecs, and pairing by order sees the repaired stream | Peers exchange packets, not messages |
| After a miss, consult all peers around that time | Consult only the peer of the hole | A burst can take a whole exchange without leaving a hole | About 10 reads of a peer per tile in the 6-host `loss` scenario (1,479 for 150 tiles; `go test ./internal/observe -run Scenarios -v`) |
| A host below 1,000 packets/s always consults up to 128 peers | Only if it has at most 16 peers, below 1,500 packets/s | On a quiet host a burst leaves no sign. The alternative missed 7 of 26,281 steps (random application, `loss`, 100 hosts, rate 300, seed 3); this misses none | 169,000 reads of a peer there, instead of 44,000 |
| Pair HTTP responses by bounds from TCP acknowledgements | Count requests and responses | A count is wrong after a hole or a mid-stream start | A loss inside a pipelined batch can be ambiguous |
| Pair an SCI status by the confirmed sequence number of its PDU | Take the next status | An unsolicited status can cross a command on the wire | A status is described twice, as a reply and as an event |

## Wrong guesses

The end-to-end tests with nginx and the RaSTA recordings passed while each of these was wrong. Tests on generated packets found
them.

- **Only the first captured request bounds an HTTP response from above.** After a lost response, the first response of a
  pipelined batch went to a later request: 7 of 20 seeds failed. Applying the bound of every request gave 0 of 20.
- **Every earlier SCI status has answered a command.** One that crossed the command used it up, and the real reply became an
  event. A status now counts only against a command that it confirms.
- **If some packets match between two taps, the tiles are aligned.** At a clock difference of -400 ms only some did, and
  captured packets were recovered again: 731 recovered messages instead of 129. The comparison is now shifted by the
  measured offset.
- **A segment with earlier bytes ends the search for the first transmission.** That segment can be a retransmission itself, and
  the message was then decoded twice. Trusting six such segments still repeated a burst that crossed a tile boundary.
  The search now ends only if
  they are acknowledged, later bytes are not, and they start at least 10 ms before the tile; otherwise it goes back 1 s.
- **A magic and a described type at the start of a segment are a header.** Bytes of a body that resembled one hid the real message
  after them. Such a header is now rejected if its message covers a header of known type and components.

The last two made 29 of 60 random streams fail: 24 had duplicates, and 7 lacked a message. With both changes none fails, and the
answers for two simulated workloads are the same byte for byte.
