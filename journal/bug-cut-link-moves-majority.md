# A cut link gave one centre the majority

**Found by** an independent tester (a model) of storage: `storage-link-cut-moves-majority-to-one-centre` and `storage-lost-tiebreaker-leaves-no-majority`.

**How it showed.** With 3 + 3 collectors and a cut link, the voters became north, north, north, south and the tiebreaker. The loss of the north then stopped the catalog, and a recovery dropped an acknowledged hold,
which only the tiebreaker had. With 2 + 2 collectors, a dead tiebreaker kept its vote, so a later cut stopped both centres.

**Cause.** `planVoterChange` filled a count of voters that are up, and only preferred a spread. It took a zone that it could not reach for a lost one. The count included a dead tiebreaker.

## Options

| Option | Result |
|---|---|
| Count only the members that are up | Not applied. An earlier study tried it on the planner: a cut then leaves north, north and the tiebreaker, which brings the loss to the documented layout. |
| Refuse only the promotion that gives a majority | By reasoning: it does not repair the layouts that the release has left, and a replacement within a zone still passes through 3 + 2 + 1, which survives neither centre. |
| Shrink to 1 + 1 + 1 whenever a voter is down | By reasoning: it survives either centre in more states, but changes the voters at each restart of over 5 s. |
| Select the target set, and search the single steps towards it | Chosen. |

## Fix

With a tiebreaker, `selectVoters` takes five voters with at most two in a zone, or three in different zones. A voter that is down ranks before any member of a zone that has its two votes.
`planZoneVotes` considers every promotion and demotion towards that set. It rejects one that gives a zone a majority or leaves none up, and takes the one after which the fewest zones are indispensable.
That order demotes a dead voter before it promotes the spare. The plan depends only on the present voters, so a layout that the release has left is corrected by the first upgraded leader, even while the other centre is down.

A tiebreaker is lost only when no collector has reached it for 5 s. The leader's own view was not enough: with only the link between its centre and the tiebreaker cut, it took the majority too
(`TestTiebreakerKeepsItsVoteWhileOneCentreReachesIt`, found while reading). After that loss, the earlier planner runs without the tiebreaker, and gives 2 + 1 or 3 + 2.
`hasFinalRole` had to use the same count, or the new non-voter would never have become ready after a restart. A tiebreaker now takes `--recover-catalog`.

**Wrong guess.** I expected that no step need ever reduce the tolerance. Moving the vote of a *live* voter, as a drain does, passes through four or six voters, which do not survive one of the centres.
That lasts for one commit, and every majority still spans two zones, so it risks availability only.

**Tests.** `zone_votes_test.go` enumerates seven layouts of up to seven members, with every set of voters, every set that is down, and up to one drain. `centre_votes_test.go` has the scenarios in virtual time. All failed before.

On real processes, the release was left with 3 + 1 + 1 by a cut, and the tiebreaker and the leading centre were upgraded during it. The voters became 1 + 1 + 1, and 2 + 2 + 1 once the link returned.
`storage_centre_check.py` passed on the new seeds 61201 to 61204, with 26 faults: no segment or hold was lost, and none of 3,530 complete answers changed.

**Cost.** A centre that is down keeps its votes, so the three remaining voters tolerate no further crash, even beside a spare. Clusters without a tiebreaker are planned as before: with three zones, a cut between two can still give one a majority.

## `voters-tiebreaker-interruption-moves-votes`

**Found by** a tester (a model) of this fix. With one centre cut off, the tiebreaker returned after 7 s, and the leader used its vote to demote both absent voters.

**Cause.** Raft reconnects before the heartbeats, so the leader still counted the tiebreaker as lost, and planned without it.

**Fix.** A leader has a majority. If its failure detector says otherwise, that is out of date, and `planVoterChange` plans nothing. Probing the tiebreaker before each plan would have left the same mistake for collectors.
`TestNoVoteMovesWhileTheLeaderCountsNoMajorityAsUp` failed before. **Cost.** After a loss of the majority, changes wait for the heartbeats.
