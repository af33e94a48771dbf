# Raw times of two clocks were compared

Bugs 17.2 and 17.4. Independent testers (models) found `outage-dead-host-with-fast-clock-blames-its-callers` and `outage-quiet-caller-blamed-for-one-way-link` in outages on kernel TCP, and
`known-skewed-capture-end-omits-steps` among the known issues.

**How it showed.** A dead host whose clock had been 1.5 s ahead seemed to hear its peers after they were blocked, so they were "disconnected". With 1.9 s of skew, 12 of 69 complete answers near the end of a capture lacked up to 44 steps.
And a healthy caller with 4 requests a second was "disconnected" whenever it heard nothing for 150 ms.

**Cause.** Both the comparison of two hosts' connectivity and the test of a probe's coverage read one tap at the other's time. Up to 2 s of skew are promised.

**Fix.** `Observer.BoundOffset` gives a pair's offset as an interval, cached for each tile: that of the join's own estimator, or else ±2 s. An instant converts to a range, and a range to the part that holds under every offset.
A host that hears nobody around the start of its block is now listened to for the first half of the block, in which a later retransmission proves that the path was still down.

| Step | Outcome |
|---|---|
| Estimate the offset at the tile of the instant | 2 of 50 variations still failed: the dead host's tap ends there under a negative skew, and the estimator gives up after three tiles |
| Estimate it 2.25 s earlier, and only then at that tile | 0 of 60. It also reads nothing that an agent has yet to deliver |
| Count the peers heard in the first half of the block | Faulty host in `flapping` fell from 99 to 95%, and in `outage-mix` from 98.5 to 95.5%: a count over seconds was compared with one over 150 ms |
| Count at most one of them | Both as in the release |

The figures are of seeds 72011 and 72012, with 12 hosts. The other outage scenarios were equal in both.

**Tests.** `TestClockSkewChangesNoFaultyHost` and `TestCompleteAnswerHasTheStepsAfterTheEndOfASkewedCapture` shift one host by 0.3 to 1.95 s in six workloads (seed 72001, used for tuning).
With `TestQuietHostIsConnectedIfItHearsAPeerDuringItsBlock`, each failed without its fix.

**A regression.** An independent tester (a model) of the incidents found `followup-two-isolated-servers-blame-their-callers`. A handshake that its caller abandons has no real end, so its "first half" lasted 6 s and reached past the recovery.
The isolated servers then seemed to hear their peers. Ending the range at the connection's last packet fixed that, and broke the quiet caller's case again (11 of 31 causes): its handshakes end before a retransmission.
The range now also reaches to the start of a later block with the same peer. Both cases hold, the faulty hosts of three scenarios are unchanged, and `TestAbandonedHandshakeProvesAnInterruptionOnlyUntilTheLastAttempt` fails without it. Nobody else has tested this change.

**Cost.** One clock estimate for each tile and peer with a blocked flow whose sender may be disconnected, or with an absent message within 2 s of a capture's end. Healthy traffic takes neither path.

`review-skew-blames-waiting-caller` had the same mistake in the incidents, and is fixed there.

**What remains.** The join, the skew test and a trace's clocks still estimate separately (17.3). With ten variations of each workload, one complete answer 1.2 s before a peer's capture ended had another
observed step than the whole capture gives, and as many. That was not traced.
