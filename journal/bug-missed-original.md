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
