# Healthy captures were partial for a false reason (bug 14.7)

Found by independent testers (models) of outages and of the limits. Each test failed before its fix, and both cases hold. The third case is in `bug-http-failures-hidden.md`.

## `outage-flooded-frames-make-healthy-hosts-not-understood`

A switch floods the frames for a lost host. They were ignored only beside application traffic of the tap's own host, so idle hosts were said to have another host's capture.

The case suggests looking at nearby tiles, but the diagnosis is part of parsing one tile. One direction of a TCP connection is never the capture of either end, so it is now always ignored.
One-way datagrams can be all that another host's capture holds; they are ignored if the host has any packet of its own in the tile.
Test: `TestFloodedSegmentsLeaveAnIdleHostUnderstood`. **Left:** flooded datagrams in a tile in which the host has no packet at all.

## `limits-tap-loss-on-hot-udp-flow-named-bit-error`

If datagrams differ only in their numbers, one miss at each tap looked like one datagram with an altered number. Checksums do not settle it, since offload leaves the sender's invalid.
An altered number does not lie between those of its neighbours, so the two now count as two misses if each does. Test: `TestMissesAtBothTapsOfEqualDatagramsAreNoBitError`.
