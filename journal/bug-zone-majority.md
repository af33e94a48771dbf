# A cut between two of three zones gave one the majority

Listed as `zone-majority` after bug-cut-link-moves-majority.md, which fixed it only beside a tiebreaker.

**How it showed.** With the zones 0, 0, 1 and 2, and the link between 0 and 1 cut, the voters became 0, 0 and 2. **Cause.** The leader took a voter that it could not reach for a lost one.

**Fix.** Among three or more zones, a voter is not lost while another collector reaches it, as was already so for a tiebreaker.
Fixed votes for each zone, as beside a tiebreaker, were rejected by reasoning: after the real loss of a zone, a spare could no longer vote, and the next crash would stop the catalog.

**Test.** `TestCutBetweenTwoOfThreeZonesGivesNoZoneTheMajority` failed before. It replaces an allowed failure of the same name, in which the leader was in the large zone only by chance.

**Cost.** A voter that only the leader cannot reach keeps its vote.

**What remains.** Once only two zones are left, one has the majority, and a change that it commits during a cut is in that zone alone. The alternative is to refuse changes and queries on both sides.
