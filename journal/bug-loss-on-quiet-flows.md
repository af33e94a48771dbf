# One missed packet on a quiet flow gave a certain wrong answer

Bugs 16.1 to 16.3. An independent tester (a model), who built a signalling site, found `signalling-missed-reply-of-host-without-tap-is-unanswered`, `signalling-missed-reply-on-sparse-flow-is-unanswered`,
`signalling-answered-datagram-stated-as-network-loss`, `signalling-lock-holder-wrong-after-loss-on-idle-flow`, `signalling-missed-call-on-idle-flow-is-not-reported`, `signalling-rasta-missed-command-leaves-no-gap` and
`signalling-rasta-short-burst-named-missing-channel`. Another, with applications that the project had not seen, found `unseen-retransmission-before-idle-is-interrupted-capture`.

**How it showed.** Below about four packets a second, an answered call was `unanswered` at 1.000, `held_by` named a train that had released its route at 0.998, and a missed call was reported only on the next, healthy trace.

**Cause.** The ledger took the *time* of a later packet as proof that no reply was sent, and relied on another stage to have compared the numbers. That stage looked back 40 s from the later packet, dropped the holes of a sender
without a tap and those that end at 0 or 1, and stored the rest only in the tile that reveals them, where no other consumer looked.

## Absence of a reply

`ledger.checkContinuity` compares the callee's numbers from its datagram before the call to the one after the deadline: proven, hole or unknown. A hole that no page has is weighed like any other, so it usually becomes a gap.
It runs only for a call without a reply. `precedesFirstDatagram` and `isSilent` are gone, and `flow.IsRestart` is the one rule that tells a wrap from a restart.

| Option | Outcome |
|---|---|
| Look back 80 s for idle holes | Rejected unbuilt: every new flow of healthy traffic would pay, and every record would depend on twice the history |
| Only numbers prove absence | Rejected by reading: a dead callee never sends one. Three later tiles of ignored calls still count as proof |
| Both outcomes for each datagram that the callee's tap lacks, unless numbers follow its *timeout* | Built. 39 of 1,500 generated variants failed instead of 28: lossless captures became ambiguous, since the search ends 1.5 s after the timeout |
| For such a call a datagram after its usual duration suffices, and the search ends only at that datagram, or at a message with which the caller gives up | Chosen: 28 again. Where neither comes, a caller that owes a reply has both outcomes, and any other cause is at most 0.9 |

A hole that the account gives to another call left a doubt only on UDP, and only on an open connection. Generated variant 93907 showed the same on RaSTA, before a disconnection.

A review of the result found one more path: a hole passed for a network loss whenever the sender's tap was *not covered*. Now that tap must hold the datagram (`TestReplyThatIsMissedWhileItsSenderHasNoCaptureMayBeAnswered`, which failed before).

An ICMP error for a later datagram also passed for a proof, although the callee can have replied before it stopped (variants 94165 and 98373, `TestRejectionOfALaterCallProvesNoAbsence`, which failed before).

## Lock holders

An observation lists its inbound idle holes and located drops as `LostInputs`. The search and the lock index count them as lost uses, which gives 0.98.
`PossibleLoss` would not do: it has every burst that a peer has repaired.

## A missed call

| Option | Outcome |
|---|---|
| Read each flow up to its next packet, as the case proposes | Rejected unbuilt: every unmodeled run would be partial for 40 s in a cluster, and would parse 40 s of a file |
| Treat a RaSTA confirmation as an acknowledgement | Not built. It would give a gap instead of `possible_loss`, for that codec only |
| A run with an unexplained step has a `possible_loss`, unless a message to each host that its rule could have called follows by the next tile | Chosen. It replaces `listAbsentFirstCalls`, which needed one tile, a first call, and also marked busy flows |

Wrong guess: that such a run always has an unmodeled step. A learned rule has an unprofiled failure reply before its first call, so a failure of uncertain origin counts too.

## False diagnoses

A RaSTA silence is a missing channel only if it exceeds two of the connection's own longest intervals and a tile. An interruption is measured from the highest acknowledgement too.

## Tests

`quiet_flow_test.go` and `quiet_loss_test.go` draw codecs, periods of 0.1 to 60 s, tile offsets, timeouts, taps, counter wraps and losses. Seed 1 was used for tuning. With seed 2, 900 flows passed.

| Test | Failing before |
|---|--:|
| `TestMissedPacketsOfAQuietFlowGiveNoOtherCertainOutcome` | 33 of 135 |
| `TestMissedReplyOfAQuietFlowIsAGap` | 17 of 40 |
| `TestMissedCallOfAQuietFlowIsReportedOnItsOwnTrace` | 23 of 36 |
| `TestIgnoredCallOfAQuietFlowIsCertainlyUnanswered`, the control | 0 of 32 |

`TestShortBurstOfRaSTAPDUsIsNoMissingChannel` and `TestAcknowledgedRetransmissionBeforeASilenceIsNoInterruption` failed before too. `TestIdleHoleAfterTheAcquisitionMakesTheHolderUncertain` needs the new field.

## Cost, and what remains

- `kilnsim accuracy` on `full`, `storm`, `locks` and `host-reboot` (12 hosts, both applications, seeds 93001 and 93002, untuned): the same right and confident causes and links, and 63.65% instead of 63.75% complete.
  That build lacked the later corrections, the limits by type for late replies, and the diagnosis of a filter.
- 100 failure queries of `storm` 93003 on one core, five alternating runs on a loaded machine: 1.36 to 1.69 CPU seconds before (median 1.53), and 1.40 to 1.52 with that build (1.48). In later code, everything after the first commit
  gave 1.54 to 1.77 (1.57) against 1.35 to 1.80 (1.57). Three runs on all cores had been slower with the fix (1.5 to 1.9 against 1.3 to 1.7). The encoding of deltas was not timed. `possible_loss` is on 187 traces instead of 184.
- Of 1,500 generated variants (seeds from 93000, tuned on), 26 instead of 28 fail, and 2.43% instead of 2.21% of their verdicts are ambiguous. Of 4,000 others (from 95000), 61 failed before the last two corrections.
  Bug 16.6 therefore stays open. Its largest kinds are a lossless timeout with both outcomes (13), an outcome or delivery that depends on the tile grid (12), and `clock_skew` after a missed first packet (8).
- A delta has one more list, which is usually empty.
- A datagram that the network lost is awaited until the callee's next one, if its caller shows no timeout. On a quiet flow, a live answer is partial that much longer.
- A hole that is revealed only after a refusal does not lower the holder's confidence. The holder's flow is usually silent, so waiting for it would make every such live answer partial for 40 s.
- A missed event or optional call still leaves its own, well-explained run without a mark.
