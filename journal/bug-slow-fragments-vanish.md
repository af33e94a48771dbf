# A datagram whose fragments span three tiles vanished

Found by an independent tester (a model) of the clients: `clients-slow-fragments-vanish`. On a link of 64 kbit/s, a complete answer lacked 16 of 40 alarms.

**Cause.** Incomplete fragments were joined only with those of the tile before, although the parser allows 2 s.

**Fix.** A tile with incomplete fragments takes those of the last 2 s, and keeps the datagrams that end in it. Stopping at the first tile without fragments would be cheaper, but fragments 400 ms apart skip one.

**Test.** `TestFragmentsInSeveralTilesAreOneDatagram` failed before. The case holds.

**Cost.** Such a tile reads eight earlier ones instead of one, and depends on their coverage.

## Beyond 2 s

An independent tester (a model) of decoding found `decoding-fragments-over-2-s-vanish`: at 9,600 bit/s, all 40 alarms were absent. The parser's 2 s guard against a reused id, but a receiver waits for 30 s.

**Options.** Raising the constant alone (not built) would read 120 tiles for each tile with a fragment, and let a datagram that lost a fragment absorb the next one with its id.
Instead, a fragment after 2 s must continue the received bytes, and a first fragment then starts a new datagram. The decoder goes beyond 2 s only for a last fragment whose first one it has not found.

**Tests.** `TestFragmentsInSeveralTilesAreOneDatagram`, with intervals of 1.3 s and 14 s, and `TestParseReassemblesFragments` failed before. The case holds.

**Cost.** A tile with a last fragment whose first one the tap lacks reads 30 s of earlier tiles. A port filter leaves such fragments of other services. No time was measured.
**Left.** Fragments that are out of order after 2 s are not joined, and give no cause.
