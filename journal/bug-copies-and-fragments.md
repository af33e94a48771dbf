# Captured messages became gaps or duplicates at a fixed limit (bug 6.6)

Found by independent testers (models) of the engine, the known issues, field inputs and the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Redundant copies of a burst of 50 datagrams were 100 messages | A copy was sought among 32 datagrams, in one earlier tile | As many as the sequence field allows without wrapping, and 1 s back. Holes no longer see the copies |
| A late copy of a SYN opened a second connection | It was compared only within its tile, and for 20 ms | A SYN that repeats that of a connection established in the last 250 ms is removed, unless the handshake is repeated after a close |
| A datagram with fragments in two tiles was a gap, or vanished | Reassembly was per tile | A tile keeps its incomplete fragments, and the decoder joins them with those of the tile before |
| A binary reply with a pause in its header, or of 20 s in its body, was lost; a blocked sender was `not_understood` | A partial header did not count as blocked; 16 s; framing did not reach the header | It counts; the model's `--max-activation`; see [framing](bug-framing-within-a-body.md) |
| Equal connections on two VLANs lost half their requests | Overlapping sequence numbers passed for a mirror | Different bytes under one number on two VLANs are `not_understood`. Two taps need not see the same tags, so the connections cannot be joined across hosts |

- **Tests.** `copies_test.go`, `TestBinaryMessagesThatEndLate`, `TestBinaryPayloadsDoNotDependOnTheTileGrid`, and the field inputs.
- **Cost.** Each UDP flow looks at four earlier tiles. Frames of fragments are copied once.
- **Left.** A TCP segment that is repeated after over 125 s of silence is two messages (`TestRetransmissionAfterAnyPauseIsOneMessage`, expected to fail). Within any fixed look-back, it
  equals the first segment after an idle period, so each of those would have to read all earlier time. Linux never waits that long.
