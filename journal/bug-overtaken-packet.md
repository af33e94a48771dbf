# A packet that the network delayed by 1.2 s was in two traces

**Found by** an independent tester (a model) of the operator's tools (`delayed-datagram-fails-query`). `170a731` has it.

**How it showed.** A datagram that both taps held was two steps with false gaps, or ended the query in an error.

**Cause.** The receiver recovered it from the sender's tap, since it sought its own copy for only 1 s. Copies are joined over 2.1 s.

**Fix.** That search covers 1.5 s, unless the sequence number has 8 bits and so can have wrapped. A search of 2.1 s was tried first. An ordinary miss then made a record depend on the slot after the next,
which the backfill does not expect, and `TestReconnectingAgentsCostNoRecordTwice` and `TestBackfillReadsEachTileOnceWithACacheOfAFewSeconds` failed.

**Test.** `TestOvertakenDatagramWithAWideSequenceIsOneStep` failed before. The case and its control hold.

**Cost.** The tile of an isolated datagram that its receiver's tap lacks is final about 0.5 s later.

**TCP.** One of the tester's simulated packets still ended its query in an error. A tap that missed a `binary` segment recovered it from its peer, and then took a copy that came two or more tiles later
for a new message, since it searched the first transmission in unrepaired packets. If an earlier tile acknowledges bytes that the tap first holds in this one, this tile is now decoded again, with the repaired
packets of the second before that acknowledgement. The final check is unchanged. `TestSegmentCapturedLongAfterItsAcknowledgementIsOneStep` and `TestLateCopyOfARecoveredSegmentIsNoSecondMessage`
failed before. Of 95 random packets of the tester's site, each delayed by 0.4 to 3 s, 33 gave the error before, and none does now.

**Left** (`overtaken-packet`, two expected failures). A datagram that is delayed by over 1.5 s is still two steps. So is a TCP message that its sender's tap missed, that no tap shows acknowledged, and that is
first retransmitted 3 s later (`TestLateCopyOfAnUnacknowledgedRecoveredSegmentIsNoSecondMessage`). Neither is an error.

**Failed attempts** at the datagram: doubling the receiver's search for its own copy, and raising `wire.MaxCopyDistance` to 4.1 s. With either, the tester's case at 3 s still gave two steps with false gaps, so both were undone.

**The error returned** for a delay of 1.5 to 2.1 s (`delayed-datagram-fails-query-again`, by an independent tester, a model), if absent coverage of the sender suppressed the second step's gap.
A search up to the end of the next slot joined the case at 1.7 s, but not at 1.95 s, and failed `TestBackfillReadsEachTileOnceWithACacheOfAFewSeconds`, so it was undone. An answer with such a late receipt is now `not_understood`,
and names the delay. `TestLongDelayedDatagramNearAbsentCoverageIsNoError` failed before.

**TCP, up to 4 s**, is [fixed](bug-missed-original.md#a-copy-without-any-acknowledgement). Both remainders of `overtaken-packet` have an expected failure again.

**Another failed attempt** at the datagram: the receiver searches its own copy for `--max-activation`. That joins it at 1.9 s, but at 3 s the two ends are still not joined, and the answer
is then complete and wrong. Above all, every datagram that the network really loses makes its tile wait for 40 s: `TestLiveSlotsGetAFailureIndexWithoutTheBackfill`,
`TestSilentAgentStopsNoOtherPassAndItsReturnIsBackfilled`, `TestReconnectingAgentsCostNoRecordTwice` (377 writes for 293 records) and `TestBackfillReadsEachTileOnceWithACacheOfAFewSeconds` failed.
Until the copy arrives, a lost and a delayed datagram give equal captures, so the earlier step states its delivery as `unknown`.
