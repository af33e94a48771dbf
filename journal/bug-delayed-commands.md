# Bug 2.2: delayed and repeated commands

**Found by** independent testers (models) of the parts partition, clients and operator.

**How it showed.** A release, removal or publication that a broken link had delayed was applied after the command that reversed it. A slow publication applied to time that
was already answered. A repeated `DELETE` exited 2.

**Cause.** Commands had no identity and no condition. A publication took its time before its commit.

**Fix.** The client reads a catalog index, and sends it with a request id. The state keeps the last 1,024 changes, and applies a command only if its id is new and its object
has not changed since that index. A repetition gets the recorded result. After a conflict only the client tries again, since only it knows that it is still waiting. A deadline would have
needed agreeing clocks.

A publication from now has two entries. `Announce` makes `Sync` wait; the leader then reads the clock and commits `Activate`. A query about time after its own
beginning confirms the catalog again at its end. A client gives a collector of an earlier release an explicit time, since the second release applied a model without one to all time. `EndEpoch` applies once, and the leader admits a `Join` only
if that identity responds at its address.

The new fields are proposed, and the new state is kept, only once `Upgrade` has recorded protocol 3. Until then both releases apply the log alike, and either may send its snapshot.

**Tests.** `TestDelayedRequestUndoesNoLaterChange`, `TestRepeatedDeletionSucceeds`, `TestSlowPublicationAppliesToNoTimeUnderTheEarlierModel`,
`TestQueryThatAwaitsAnAgentSeesAPublicationBeforeItsStart`, `TestLaterModelGetsATimeFromTheClientOfAnEarlierCollector`,
`TestLateCopyOfAProposalHasNoEffect`, `TestLateEndOfAnEpochMarksNoLaterTimeAsRepeated`, `TestStateHasNoNewFieldBeforeTheUpgrade`.

**Cost.** One more request for each command. Queries wait for one commit during a publication, or for an election if the leader is lost in it. Peer protocol 3.

**Left.** A mixed cluster has the earlier behaviour. A request without the two headers is ordered from the time at which a collector reads it, since a delayed copy and a new request have the same bytes
(`TestRepeatedReleaseWithoutHeadersKeepsALaterHold`, an expected failure).

**Clocks that are ahead.** Answered packets of such a host could lie after the time of a publication. The model now applies later by the largest lead of any host's stored segments
(`TestPublicationChangesNoAnswerOfAHostWhoseClockIsAhead`). One time holds for all hosts, so a host that is an hour or a year ahead would keep the whole site on a stale model for that long.
No default suits a lead above a minute, so the publication is then refused, names the host, and asks for `--from` (`TestPublicationChangesNoAnswerOfAHostWhoseClockIsFarAhead`).
The cost is that one host with a wrong clock, or one imported timestamp in the future, makes that flag necessary.
