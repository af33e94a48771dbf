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

## A reused id within the 30 s

An independent tester (a model) of inputs found `inputs-wrapped-ip-id-invents-datagrams`, a regression of the 30 s: at 2,500 datagrams a second and 2% loss, a complete answer had 10,003 of 10,000 alarms.
The first fragment of one datagram was joined with the last one of another, sent 26 s later with the same id.

**Options.** My first version stopped the decoder's search at a later datagram whose first and last fragments it had both passed. It still gave 10,003, because a tile lists only the fragments that it does not complete.
Stopping at any other fragment (not built) would lose interleaved datagrams of a slow link.

**Fix.** The search beyond 2 s ends at a tile that holds more payload between the same addresses, in the same direction, than the offset of the last fragment: such a link is not slow. Unfragmented traffic counts too, since it also advances the id.
After 2 s, the parser also drops a datagram that a later one has overtaken, or whose UDP checksum does not match.

**Tests.** `TestLateFragmentJoinsNoDatagramWhoseIDWasReused` and `TestLateFragmentMustMatchTheUDPChecksum` failed before. The case and both cases above hold.

**Cost.** A datagram that takes over 2 s while as much other traffic overtakes it is not joined, and gives no cause. No time was measured.
**Left.** A reused id still joins two datagrams if the traffic between them is sparse or undescribed, and no UDP checksum can be verified.
