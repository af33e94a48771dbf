# Another service's connection from a described ephemeral port became failures

Found by an independent tester (a model) of the clients: `clients-ephemeral-port-invents-failures`. A kernel gave port 50000, which a protocol describes, to a push of metrics to port 4318.
Each response became an unanswered call to a component that never ran there, at confidence 1.

**Cause.** One described port made its end the server, and `FindListener` falls back to the site's only component with that port, so that an undeclared move is understood.

**Options.** The SYN decides exactly, but only the tiles whose replay reaches it would see it, so a long connection would change its roles. Removing the fallback would turn each such connection into a partial answer, and lose moves.
The ports are equal in every tile and at both taps.

**First fix.** `Router.FindProtocol` gives a connection no protocol if the described port is ephemeral, the other one is not, and no component can listen on it at that address.

**Test.** `TestClientWithADescribedEphemeralPortIsNoServer` failed before. The case holds.

## The ports do not decide

An independent tester (a model) of decoding broke that rule from both sides. `decoding-low-client-port-hides-moved-server`, a regression, lost 20 of 40 calls to a moved server from a complete answer.
`decoding-ephemeral-port-on-standby-invents-failures` still had 10 invented calls. Each of the two has the ports and the deployment of a case with the opposite answer, so no rule on those alone can be right.

| Option | Result |
|---|---|
| Undo the first fix | Not run. It restores the moved server, and the invented failures with it. |
| The SYN of the tile only | Not built. In both cases, the SYN precedes the calls by seconds. |
| The packets of the connection, back to the horizon of a replay | Chosen. All three cases and their controls hold. |

**Fix.** `Router.FindProtocol` is deleted. `decode/otherservice.go` takes, in this order, a SYN or an HTTP or gRPC message of the tile, a second connection to the same endpoint, and an earlier SYN or message.
Without evidence, a declared standby or a client port above 32,767 means a server, and a privileged port at the other end means a client. What remains is ambiguous: it gives no message, and the tile gets a cause.

**Tests.** `TestPacketsDecideWhetherADescribedEphemeralPortListens` failed before. `TestClientWithADescribedEphemeralPortIsNoServer` had no SYN, and required silence for packets that a moved server sends too.
It now has the SYN, as its case does. Its former input is the row "client or server, without SYN" of the new test, which requires no message and one cause.

**Cost.** One comparison of ports for each connection below port 32,768, and a lookup of the listener above it. A contested `opaque` connection reads up to 144 s of earlier tiles. No time was measured.

**Left.** A lone contested `opaque` connection that is older than 144 s is partial, or on a standby host a server's. The packets are not asked on the primary host, nor on a standby if both ports are above 32,767.
With an unlisted address at the other end, an HTTP client on a described port again gives "no host lists", as in the release.
