# A message was two steps, or a step and a gap (bug 14.6)

Found by an independent tester (a model) of unseen applications. Each test failed before its fix, and all three cases hold.

## `unseen-retransmission-on-slow-link-is-two-steps`

After a timeout, a sender repeats its first segment, and the second one round trip later. If a tile ended between them, the first passed for a new segment, and so the second did too.
The guard was 10 ms from the first repetition. The case suggests the connection's round trip, but a tile does not always show one. The second repetition follows the *acknowledgement* of the first at once, on any link.
So the search now continues if the tile's first bytes leave within 10 ms of that acknowledgement. A healthy flow that does so reads one more tile of its connection.
Test: `TestSegmentsThatAreRepeatedOneRoundTripApartAreOneMessageEach`; 16 of 50 positions failed.

## `unseen-container-translation-doubles-requests`

A tap on both sides of a container's translation holds each packet twice. Only a captured peer's tap could name one copy as the other, so the requests of an uncaptured client were doubled.
`findUntranslatedFlow` now looks in the host's own tap for the same segments under an address that the host lists earlier. It reads an adjacent tile only if the whole connection lies at the edge.
Test: `TestRequestOnBothSidesOfAContainersTranslationIsOneTrace`, also with a tile's end between the copies. **Left:** a translation that changes the port too.

## `unseen-zero-window-invents-unsent-call`

A window probe with one new byte dated the call within its block, so the solver invented an unsent attempt before it. The case suggests marking the message as backlog, which would keep the wrong time at both taps.
The receiver has refused that byte, so the decoder now drops a single byte that is answered with a zero window and not acknowledged. The trace is then that of Linux's empty probes.
Test: `TestWindowProbeDoesNotDateTheMessageThatItStarts`.

*overtaken-packet*, *6.1*, *6.6* and *udp-restart* were not tried again.
