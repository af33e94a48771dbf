# A host is `finished` while its agent uploads an ended epoch

**Found by** an independent tester (a model) of the operator's tools; also in `170a731`.

**How it showed.** An agent with a backlog started after over 5 minutes. Until that backlog was stored, `status` showed `finished`, new time was `not_captured`, and no alert fired if the agent died.

**Cause.** The old epoch's final segment counted as recent and was sent first, whereas the new epoch waits for the backlog. The host had no open epoch meanwhile.

**Fix.** A final segment is leased only when it is the oldest pending one.

**Test.** `TestFinalSegmentFollowsTheBacklogOfItsEpoch` failed before. The tester's script and its control pass.

**Left.** The host has no open epoch for the one upload between the two epochs.
