# Another service's connection from a described ephemeral port became failures

Found by an independent tester (a model) of the clients: `clients-ephemeral-port-invents-failures`. A kernel gave port 50000, which a protocol describes, to a push of metrics to port 4318.
Each response became an unanswered call to a component that never ran there, at confidence 1.

**Cause.** One described port made its end the server, and `FindListener` falls back to the site's only component with that port, so that an undeclared move is understood.

**Options.** The SYN decides exactly, but only the tiles whose replay reaches it would see it, so a long connection would change its roles. Removing the fallback would turn each such connection into a partial answer, and lose moves.
The ports are equal in every tile and at both taps.

**Fix.** `Router.FindProtocol` gives a connection no protocol if the described port is ephemeral, the other one is not, and no component can listen on it at that address.

**Test.** `TestClientWithADescribedEphemeralPortIsNoServer` failed before. The case holds.

**Left.** The other service's port may be above 32,767 too. A component that has moved to an unlisted host is not decoded for a client whose port is below 32,768, if its own is above.
