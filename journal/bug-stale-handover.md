# A stale handover let a restored disk vote (regression of the fix of 3.4)

**Found by** an independent tester (a model) of the catalog's fixes.

**How it showed.** Voter A stopped in order, was backed up, and restarted while C was cut off. A and B acknowledged a hold. B went down and A was restored.
A and C elected a leader without the hold, and overwrote B's entry.

**Cause.** Both other voters got the handover, but one sufficed for a restart. C never learned of A's second process, and gave the floor of the first to the third.

**Fix.** Only one voter gets the handover: the first that responds to a probe, with no retry at the other. Every later process needs that voter, alone or with the other, and so uses the handover up.

The tester then showed the same loss with four collectors: once a spare had taken A's vote, A restarted without the holder. So there is no handover in a cluster with a spare,
and the holder withholds one if its log has a later configuration.

**Tests.** `TestHandoverHasOneHolder`, `TestHandoverEndsWithAChangeOfTheConfiguration`. `TestOrderlyRestartWithOneVoterDown` shows that a handover still arrives.

**Cost.** If the holder fails between a voter's stop and its start, that voter waits for it, as after a crash.

**A removed holder.** By reading, not reproduced on processes: a holder that is forced out of the roster and then cut off never sees the later configuration. While the stopped
voter is down, its removal commits only through its own log, so any later change of the roster there, committed or not, ends the handover too (`TestHandoverEndsWithAChangeOfTheRoster`).
