# A restarted voter trusted a configuration that the others had left

Found by reading, while bug-catalog-stops-beside-a-tiebreaker.md was fixed, and listed as `stale-voter`. It was first shown on `compareLogs`.

**How it showed.** Of five voters, the leader b appends the demotion of e, and is deposed. a, d and e commit further entries, and a restarts with an old disk. It reaches b and c, which suffice among four voters, and the three discard those entries.
Likewise, one of two voters can promote a third and commit with it, while the other knows of neither.

**Cause.** The responders intersected every majority of the latest configuration that they had, but not of the one before or after it.

**Fix.** Configurations differ by one voter, and a majority of one intersects every majority of its neighbours. So a restarted voter needs a majority without itself, which is one more responder for four or six voters.
Two voters have no such majority, so the leader commits `Command.Promote` under them before it promotes a third. A restarted voter that sees this entry also waits for that member.

**Options**, by reasoning. *Satisfy the last committed configuration too:* it does not cover a later one that no responder has. *Let one of two voters wait for every non-voter:* two collectors with a lost tiebreaker could then not restart.

**Tests.** `TestFloorIntersectsEveryMajorityOfTheAdjacentConfigurations` enumerates the voters, the responders and the neighbours among seven members, and `TestSecondVoterNamesTheThirdBeforeItsPromotion` checks the announcement. Both failed without the fix.

**On real processes.** One of two voters was paused up to 0.5 s after a third collector had been added, a hold was requested, and the leader restarted with an old disk beside the paused one.
`43e9737f` lost the acknowledged hold in 1 of 5 trials. With the fix none of 10 did: in 5 the hold was refused, and in 5 the two waited for the third. The case of five voters was not run.

**Cost.** A voter that restarts while there are four needs all three others. Four voters exist only between a promotion and a demotion. The third voter takes one more entry, under protocol 6 only.
