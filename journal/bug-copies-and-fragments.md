# Captured messages became gaps or duplicates at a fixed limit (bug 6.6)

Found by independent testers (models) of the engine, the known issues, field inputs and the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Redundant copies of a burst of 50 datagrams were 100 messages | A copy was sought among 32 datagrams, in one earlier tile | As many as the sequence field allows without wrapping, and 1 s back. Holes no longer see the copies |
| A late copy of a SYN opened a second connection | It was compared only within its tile, and for 20 ms | A SYN that repeats that of a connection established in the last 250 ms is removed, unless the handshake is repeated after a close |
| A datagram with fragments in two tiles was a gap, or vanished | Reassembly was per tile | A tile keeps its incomplete fragments, and the decoder joins them with those of the tile before |
| A binary reply with a pause in its header, or of 20 s in its body, was lost; a blocked sender was `not_understood` | A partial header did not count as blocked; 16 s; framing did not reach the header | It counts; the model's `--max-activation`; see [framing](bug-framing-within-a-body.md) |
| A datagram that the network delayed by 400 ms was two steps with three gaps | It was recovered from the sender's tap, and filled its hole only within 100 ms | An isolated absent datagram is first sought for 1 s in the receiver's own tap |
| A RaSTA telegram that was retransmitted after 2.7 s was two steps | 2 s | The sender's tile is read on while the PDU is unconfirmed, and the request names how far to read back. The two ends find each other as for TCP |
| Equal connections on two VLANs lost half their requests | Overlapping sequence numbers passed for a mirror | Different bytes under one number on two VLANs are `not_understood`. Two taps need not see the same tags, so the connections cannot be joined across hosts |

- **Tests.** `copies_test.go`, `TestBinaryMessagesThatEndLate`, `TestBinaryPayloadsDoNotDependOnTheTileGrid`, `TestDelayedDatagramIsOneStepWithoutAGap`,
  `TestRetransmissionAfterALongOutageIsOneMessage`, `TestEachEndOfARetransmittedPDUFindsTheOther`, and the field inputs.
- **Cost.** Each UDP flow looks at four earlier tiles. Frames of fragments are copied once. An unconfirmed RaSTA telegram is final only at a disconnection, or after `--max-activation`.
- **Left.** A TCP segment that is repeated after over 125 s of silence is two messages (`TestRetransmissionAfterAnyPauseIsOneMessage`, expected to fail). Within any fixed look-back, it
  equals the first segment after an idle period, so each of those would have to read all earlier time. Linux never waits that long.
  If the capture begins after the first transmission, the two are the same bytes. A look-back of 1,000 s was built and dropped: a suspended sender exceeds any bound, while the first message
  of each idle connection would consult 4,000 tiles instead of 500. On files, a query after 1,045 s of silence took 0.07 s with either; a cluster was not measured.
- **Second attempt at 6.6.** With a look-back of 1,000 s, for which Linux retransmits, `TestRetransmissionAfterAnyPauseIsOneMessage` passes. But an ordinary call on a connection that was idle for 355 s,
  180 s after the end of expired time (the default margin of a hold), changed from `complete` to `partial expired`. That doubts healthy traffic and is only a larger constant, so it was undone.
  No sign in the later tile can select the rare case: a retransmission has a new timestamp and IP id, and its acknowledgement has a D-SACK block only if the original arrived.
