# On a slow link, loss at one tap gave false timeouts and unanswered calls

**Found by** an independent tester (a model) of the clients and connectors, as a lead.

**How it showed.** With 20 or 150 ms of jitter, or 150 ms of delay, one tap missed 5% of the packets, singly or in bursts. In 84 of 288 generated cases that changed an outcome, a pairing or a finding.

| Cause | Fix |
|---|---|
| The solver assumed a timeout if the estimated time of a recovered reply followed the caller's own reply. | Within its uncertainty, the reply can also have been in time (`lattice/call.go`). |
| That uncertainty ignored most of the jitter. | If a round trip takes 1 ms or more, it is at least the spread of the nearby offsets. |
| An acknowledgement bounded an estimate only if the equally noisy estimate for the other direction agreed. | It bounds it in either case. |
| A burst took a call and its reply at the callee, and the two estimates passed each other. | The middle of the peer's round trip bounds both (`findMissedRoundTrip`). |

**Test.** `TestLossAtOneTapChangesNoOutcomePairingOrFinding` compares lossy with intact captures. It runs 36 of those cases, of which 12 failed before and now pass.

**Cost.** On such a link, a recovery reads one more tile of the peer.

**Left** (`slow-link-loss`, expected failures in that test). 8 of the 288 cases still differ, all with 150 ms of delay or jitter. A fanout still assumes its timeout from the estimate alone; the test has none.
Preferring the clock map of a tile with anchors in both directions repaired two of them and broke three others, and was undone.

**Two regressions**, found by an independent tester (a model) of the change. Both cases and their controls now hold. The 288 cases were not run again.

- One queued packet made a missed, late reply so uncertain that its timeout vanished. A received packet is now no more uncertain than its distance from the least latency
  (`TestQueuedPacketMakesNoMissedLateReplyTimely`, which failed before).
- The recovery of a burst took quadratic time: 13 s at 35,000 events a second. It now compares 256 segments with each. Only the tester's script measures that.

An independent tester (a model) of these changes found that this limit left TCP calls of a long burst unanswered. It now applies only to UDP; again only the tester's script shows that.
