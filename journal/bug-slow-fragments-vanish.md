# A datagram whose fragments span three tiles vanished

Found by an independent tester (a model) of the clients: `clients-slow-fragments-vanish`. On a link of 64 kbit/s, a complete answer lacked 16 of 40 alarms.

**Cause.** Incomplete fragments were joined only with those of the tile before, although the parser allows 2 s.

**Fix.** A tile with incomplete fragments takes those of the last 2 s, and keeps the datagrams that end in it. Stopping at the first tile without fragments would be cheaper, but fragments 400 ms apart skip one.

**Test.** `TestFragmentsInSeveralTilesAreOneDatagram` failed before. The case holds.

**Cost.** Such a tile reads eight earlier ones instead of one, and depends on their coverage.
