# One lost SYN splits the traces of the calls that wait behind the first (open: `queued-calls`)

**Found by** an independent tester (a model) of the clients (`clients-lost-syn-splits-waiting-calls`; also in `170a731`).

**How it showed.** A `binary` caller multiplexed four calls on a connection whose first SYN the network lost. Three of them were split from their requests, at a confidence of 0.5, in a complete answer.

**Cause.** Only the first message of a connection is dated at its SYN. For the others, the wait looks like a handler delay that the profile excludes. No packet shows when they were issued.

**Attempt, undone.** A message within 50 ms of a slow handshake, whose field values had arrived during it, got the time since the SYN as its uncertainty. The solver's bound of a run's activity and its search
for causes were widened by that time, and the assembly of an incomplete run consulted the tile of its reply. The tile of the writes then explained every call, but the traces stayed split: the tile of a request does not see a call
that is two tiles later, so it stores no run to which the later tile can link. A fix has to let any request stay suspended without evidence in its own window, or start a run from a later tile. Both concern all traffic.

**Test.** `TestEveryCallThatWaitedForAHandshakeStaysInItsTrace`, an expected failure.
