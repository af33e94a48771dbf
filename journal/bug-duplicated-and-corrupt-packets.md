# Duplicated and corrupt packets gave wrong traces

**Found by** an independent tester (a model) of the clients. Every answer was `complete`. The tests are in `engine/query/journey_copies_test.go`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A copy of a SYN after its short connection was a `connection_timeout` (a regression). | After a close, any SYN-ACK made the copy a new connection, and the caller's RST to the repeated SYN-ACK read as giving up. | It stays a copy if the caller reacts to that SYN-ACK without accepting it. | `TestSYNCopyAfterTheCloseIsNoConnectionAttempt` |
| A TCP segment with an inverted bit replaced its intact retransmission. | The first copy of each byte won. | A received segment is ignored if a retransmission differs and precedes the acknowledgement (`decode/corrupt.go`). | `TestCorruptSegmentYieldsToItsIntactCopy` |
| With random call ids, a repeated reply had a lost call. | Any later call with a lower id ended the search for the answered call. | An id of at least 16 bits that only one call has used identifies that call. | `TestRepeatedReplyAfterALowerCallIDProvesNoLostCall` |
| With every frame captured twice and 300 ms of skew, an answered call was `unanswered`. | Only a packet that each tap held once measured the clocks, so none did, and a SYN was recovered at the peer's raw time. | Copies within 100 µs count as one. | `TestMirroredFramesPlaceAMissedCallUnderSkew` |

**Cost.** A tile that ends with unacknowledged payload also searches the next tile. A call that reuses a wide id within 40 s, and is lost without any sign, leaves no gap if its reply equals the earlier one.

**A regression**, found by an independent tester (a model) of the change: a reply that differed was taken for a repetition too. `TestOtherReplyWithAReusedCallIDProvesALostCall` failed before.

**The sender's copy.** An independent tester (a model) of the changes found that a corrupt retransmission before a delayed ACK now replaced the intact segment (a regression). Also, a retransmission after the next
tile was not compared (`corrupt-segment`). The sender's tap now decides which copy is corrupt, and only a segment that differs from it awaits a later retransmission. The tests are
`TestCorruptRetransmissionBeforeADelayedACKIsIgnored` and `TestCorruptSegmentYieldsToItsIntactCopy`. A tile whose payload stays unacknowledged through the next one now depends on three tiles of the sender.

**The checksum.** Both remained if the sender was not captured, or its clock was over 250 ms off. The receiver's TCP checksum now decides, unless it is 0 or the pseudo-header sum that offload leaves.
An invalid checksum alone discards nothing: a retransmission must still differ. `TestChecksumIdentifiesTheCorruptCopyWithoutTheSendersTap` failed before. The cost is a second read of the frames of a tile that has
such a segment, or one from an uncaptured sender that stays unacknowledged through the next tile.

**Open** (`corrupt-segment`, an expected failure). Both remain if such a capture has no finished checksum either. A corrupt segment with an intact retransmission, and an intact segment with a corrupt
retransmission before its ACK, then give identical captures.

**Frames that expire.** A model found by reading that `readDatagrams` ignored absent coverage. If the frames expired after their events were cached, a corrupt datagram passed for intact.
That range is now named (`TestDatagramThatExpiresBeforeItsChecksumIsReadIsNamed`, which failed before).

The tester also found the mirrored frames as `copies-and-one-miss-give-false-timeout`. That case and its control hold too.

**A corrupt field in a search.** An independent tester (a model) of the changes found that `search` and `timeline` were complete with a datagram field that `explain` knew to be corrupt in its sender's tap. Only the
join of two copies tested the checksum. The sender now tests it for each UDP failure with fields, and that instant is not understood if the checksum fits only the receiver's copy.
`TestFieldThatIsCorruptInOneTapIsInNoCompleteSearch` failed before, and the case and its control hold. A tile with such a failure reads its frames again. Other datagrams are still tested only by `explain`, and so are
all if the two clocks are over 250 ms apart (5.6).

**A regression of the checksum test**, from an independent tester (a model) of that change. If every checksum of a capture was invalid, a late corrupt retransmission replaced the intact segment. A late copy with an
invalid checksum now replaces nothing (`TestLateCorruptCopyReplacesNoSegmentIfEveryChecksumIsInvalid`, which failed before).
