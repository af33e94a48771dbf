# Inconsistent answers in outages (`outage-inconsistency`, `mirror-outages`, `unsent-reply`)

Each violation of the accuracy runs was traced in the packets. They had five causes, and a check of the promises found a sixth.

| seen in | cause | fix |
|---|---|---|
| `link-interruption`, random, 52003: `message_in_two_traces` | The run of a queued message is named by the event before its write. If that was a reply, the message's own lookup found no run, since only calls have owners, while the run took the message. | One function names the writer for both directions, and a run takes a message only if that yields the run. It follows a reply to its call. |
| `host-reboot`, random, 52007: 12 times the same | The sender's tap missed the retransmission that arrived and its RST. Neither end's lookup reached the other. | The receiver's lookup goes back to the last captured transmission if nothing acknowledged it. The sender's searches the time from there until the next one is overdue. |
| The same: 2 `observed_not_captured` | The congestion window cut a message after 41 of 43 bytes, and its connection was reset. The answer was right: the tap holds every transmitted byte. The truth counted only whole messages as captured. | The truth lists such a message among those of its flow. |
| Mirror ports, 3 of 64 workloads: `loss_not_reported` | A datagram that the switch lost in the last 100 ms of an interruption was given to its receiver, as if the mirror had dropped one copy. | A datagram without its egress copy is only its sender's. A dropped copy is then a gap, as with a tap on each host. |
| Mirror ports, `host-reboot`, signalling, 101 | A reply that was queued when its caller rebooted had no gap. | A call without a reply, whose connection stays blocked, gets its usual reply as a `not_sent` gap. A callee that never replied gives the same packets, so the confidence is 0.5. |
| `switch-interruption`, 71004: an incident of a healthy host | A host that lost its link sent only datagrams, so no flow was blocked, and their receiver was blamed. | An undelivered datagram is `disconnected` at its sender if that sent three packets over 500 ms and received none, while the receiver heard others. |

**Wrong guess.** The backward search first accepted any earlier transmission. It then joined messages under a clock skew of 2.1 s and more, in one direction only, and three tests of skew failed.

**Rejected.** Giving every mirrored packet without its second copy to its sender: at 500,000 packets/s, collisions in the table of first copies would, by estimate, give 0.3% of the TCP messages a gap.

**Tests**, each seen to fail without its fix: `TestEachEventOfAnOutageIsInOneRun`, which looks up every event of a whole capture (`-scenarios`, `-first-seed` and `-seed-count` widen it),
`TestRetransmissionThatOnlyItsReceiverCapturesJoinsItsCall`, `TestReplyThatIsQueuedWhenItsCallerRebootsIsAGap` and `TestHostWhoseDatagramsAreLostIsTheIncident`.
`TestPacketWithoutItsEgressCopyIsNotReceivedDuringAnInterruption` has the datagram's case. The first passed on 32 small workloads of four scenarios, seeds 70001 to 70008.

**Afterwards**, 64 workloads with a tap on each host (seeds 72011 to 72018) had no violation, and one of 32 under mirror ports (72021 to 72028) had two. The mirror had missed the RST of a rebooted host, so
the call counted as possibly intercepted and had no gap. A call whose path was blocked no longer does (`TestCallToADeadHostHasAGapAlthoughNoTapShowsWhoResetIt`).

## An unmodeled call that timed out

The final measurement ended two of 176 workloads with an internal error (`host-reboot` 53008 and `outage-mix` 53002, signalling). The search for the block behind a failed call read the call's instruction
by its index, and an unmodeled step has none. It now passes none. Both workloads were then measured again with the rest.
