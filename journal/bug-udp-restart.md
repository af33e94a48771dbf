# A UDP sender that restarts at once loses its identical datagrams

**Found by** a model, from a lead.

**How it shows.** A sender starts again from the same port, with the same sequence numbers and payloads. After 150 or 400 ms, three such datagrams were taken for copies, and
were no steps. After 900 ms and 1.5 s all were steps.

**Cause.** A datagram that equals a recent one byte for byte counts as its copy.

**Identical captures** (`udp-restart`). No rule can decide it. Two real senders give identical captures at both taps: one that restarts within the delay and repeats its first datagrams, and one that
retransmits those datagrams unchanged because their acknowledgement is overdue. The second is one message each, as the manual promises for retransmissions. Segments keep the IP
identification, but both senders give each packet a new one. A restart from another port, or with any other byte, is told apart.

**Fix.** The tile of such a repetition is `not_understood`, and its detail states both readings (`decode/restart.go`). That needs a repetition at the sender's tap, 20 ms or more after its
original, and one of three signs: the original was the sender's first datagram and has the number 0 or 1; it was the first, and a whole series is repeated; or an earlier number now has other bytes.
A resent datagram that has a predecessor, a copy that only the receiver's tap holds, and the retry of an unanswered call stay `complete`.

Making each repetition a step was rejected: a resent call would split its trace, and that is the commoner of the two situations.

**Left.** A sender whose first number is above 1, and whose only datagram is repeated, counts as resending it.

**Tests.** `TestEqualDatagramsOfARestartedSenderAreStepsOrNamed` replaces the expected failure. `TestRepeatedDatagramsThatNoRestartExplainsAreCopies` is its control.

## A restart at a higher number (`udp-skip`)

**Found by** a model, from a lead. A callee crashes within a call, and restarts with a sequence number up to 4,096 higher. The call has a lost reply instead of the outcome `unanswered`, so `--failures` omits it.
Without an open call, the traces near the jump only have `possible_loss`.

**Open.** A callee that sends the reply and some events, all of which both taps miss, gives identical captures. Nothing else was tried.

**Test.** `TestCalleeThatRestartsAtAHigherSequenceNumberLeavesItsCallUnanswered`, in part an expected failure.
