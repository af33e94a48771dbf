# A message that one tap missed was dated at its retransmission

**Found by** an independent tester (a model) of the fixes (`missed-original-is-dated-at-its-copy`). It is no regression.

**How it showed.** One tap missed a delivered TCP message, and the network lost its acknowledgement, so it was repeated after 210 ms. The trace was split without a gap, or `search` listed the call as unanswered.

**Cause.** The comparison of two taps took the retransmission in the host's three tiles for the original.

**Fix.** If the host's tap shows a segment acknowledged at least 100 ms before its first copy, the original is recovered from the peer's tap. Two of the case's three violations are gone.

**Tests.** `TestMissedOriginalIsNotDatedAtItsCopyInAnAdjacentTile` and `TestMissedOriginalStaysInItsTrace` failed before.

**Cost.** Two more searches for each TCP payload of a tile in which two taps differ.

**Open** (`missed-original`, expected failures in both tests). That attempt does not help in three cases, and no other was made for lack of time:

- The tap holds no acknowledgement before the copy, as in the third violation.
- The host is busy, and nothing makes it consult that peer.
- The copy follows the acknowledgement within 100 ms, which a tap that reorders its two directions can show too.

## A copy without any acknowledgement

The two other cases ended with [joining the taps always](joining-taps.md). The first remained if the copy came two or more tiles later: the repair left the original out, since the
decoder of the later tile would not have found it. Nothing in a segment marks it as a retransmission.

| Option | Outcome |
|---|---|
| Decode each tile with the repaired packets of the 4 s before it | Not built. A cold query would join 19 tiles of each host with all its peers, instead of 3. |
| The peer marks repeated bytes in its runs | Not built. It needs the same search, and every exchange would depend on 16 earlier tiles. |
| If a stream does not continue the tile before, read the peer's runs of its idle time, up to the longest first retransmission timeout (`observe/original.go`) | Chosen. It costs one cached list of runs for each idle tile of a connection, and nothing on a busy one. |

`TestMissedOriginalWithoutAnAcknowledgementStaysInItsTrace` failed in every case before: delays of 0.45 to 3.9 s, with skews of 0, 0.9 and -1.7 s. The same change ends the TCP half of
`overtaken-packet` up to 4 s. Beyond that, the tap must have missed several transmissions in a row; the message is then two steps in a partial answer.
