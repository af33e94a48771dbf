# Calls that the network lost or delayed made their healthy callee `slow`

**Found by** the check of the promises, on seed 110008 of `switch-interruption`: ctl-003 was `slow` at 0.962, and ctl-006, behind the failed switch, was absent.
Seed 110004 of `field-links` showed the same on TCP: three callees of a host whose link takes 44 ms each way were `slow`, two at 0.96.

**Cause.** Only a blocked TCP flow counted as evidence against a path. Any other call without a timely reply named its callee, although the callee's tap lacked the datagram or held a prompt reply.

**Fix.** The rollup compares both taps (`isUndelivered`). An entry stores the longest latency of each peer's replies, so a delay is measured at both ends and needs no matching key.
A fault that consists mostly of such calls becomes one of the path, and the rules for blocked flows choose its end.

| option | result |
|---|---|
| Give each such call a sign of the path in the index | Not built. A path tolerates no share of failures, so 1% of lost datagrams would be an incident, and so would a hung server whose tap misses 1%. |
| Take the absence of a finding at the callee for a timely TCP reply | Not built. The callee has none either if it does not know the caller's timeout, or sends its body slowly. |
| Convert the faults of a component, after its tolerance | Chosen. False incidents at 0.9 or more fell from 8 to 6 with datagrams alone, and to 3 with delays. |
| Leave the choice between two ends to their numbers of peers | Failed `TestHostWhoseDatagramsAreLostIsTheIncident`: one stray retransmission gave the healthy receiver two peers. The sender now gets the calls if other symptoms name it. |
| Blame the end that is silent | Not built. A caller with one peer is silent whichever end fails. |

If one pair of hosts is all the evidence and the receiver communicates, the incident names the receiver at half the confidence, and its evidence names the other end.
That at first applied to blocked TCP flows too. An independent tester (a model) of the fixes showed the regression: a full accept queue with one caller fell from 0.98 to 0.49, although the server's tap held the SYNs.
A symptom does not say whether a blocked packet has arrived, so the rule now covers only undelivered calls (`TestBlockedHandshakesOfOneCallerAreNotDoubted`).

**Tuned on** 101 workloads of 12 hosts with 221 faults: seeds 104008 and 110001 to 110006 of the random application and 110001 to 110003 of the signalling one in every outage, and 110008.

**Tests.** `TestLateOrLostCallIsOfThePathOnlyIfTheCalleeWasTimely`, `TestHealthyHostBesideAFaultIsNoIncident`, and `TestSenderOfLostDatagramRepliesIsNotSlow`, which was an expected failure.

**Cost.** One integer for each peer and component of an entry, and a flag of a symptom, so the index is built again. A link that is only slow has the kind `link_interrupted`.

**Unused seeds.** 120001 to 120008 of the random application and 120001 and 120002 of the signalling one, in every outage and `no-fault`: 12 hosts at 1,000 messages/s, 219 faults. Both programs read the same files.

| | named | exact | false incidents | of those, at 0.9 or more | counts within 5%, of the exact | stated over true requests: 10%, median, 90% |
|---|--:|--:|--:|--:|--:|---|
| `9cb19daf` | 216 | 208 | 8 of 239 | 4 | 68 | 0.60, 1.01, 1.46 |
| `cd451ab3`, with the other fixes of incidents | 216 | 210 | 5 of 237 | 1 | 70 | 0.62, 1.01, 1.43 |

The remaining one is a `slow` callee at 0.947 in `field-links`, random seed 120005, and was not examined. The truth of a flapping link is the sum over its interruptions, which counts a request several times. No change aimed at the counts.
