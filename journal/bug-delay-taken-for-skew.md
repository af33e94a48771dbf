# Delay was taken for skew, and skew for delay

Bug 17.3. Independent testers (models) found these cases among the known issues, and in field traffic.

## `known-link-interruption-named-clock-skew`

**How it showed.** With clocks within 5 ms, an answer about two overlapping link interruptions was partial with `clock_skew`.

**Cause.** `EstimateClock` gives up after three tiles without a packet in common. The join then took its clock from the next 2 s, where the only anchor was 1.8 s off.

**Fix.** Before it names skew, the join searches the clock from before the interruption, up to 32 s back. It uses that clock if delay explains the later anchors under it.

| Option | Outcome |
|---|---|
| Lift the limit of three tiles in `EstimateClock` | Not built: under a real skew every tile would first search 32 s in vain |
| Accept the earlier clock if no later anchor is received before it is sent | The constructed test passed, and the case still failed. The guess that its anchor was a delayed datagram was wrong: it was a TCP segment that seemed to arrive 1.8 s before it was sent, as a first transmission and a lost retransmission do |
| Also let one-sided TCP anchors refute nothing | Both hold |

**Tests.** `TestDatagramDelayedByALinkInterruptionIsNoClockSkew` was an expected failure. `TestLinkInterruptionIsNoClockSkew` is the case. Both fail without the fix. Tuned on seed 53401.

**Cost.** The search runs only where the answer would have named skew. A clock that steps during an interruption, in the direction of delay and with one-way traffic after it, now passes for delay, as it already did in a short interruption.

## `field-sequence-randomization-named-clock-skew`

**How it showed.** Behind a firewall that adds an offset to the TCP sequence numbers, both hosts were named `clock_skew`. The new test found a worse form: if a second connection bypasses the firewall, the clocks agree,
each tap "recovers" the other's segments, and a `complete` answer has every message twice.

**Cause.** Segments are identified by sequence number, and nothing tested for the same bytes under other numbers.

**Fix.** `link.IsRenumbered` holds if the two ends of a connection have an equal payload, and neither has a segment within 4 MiB of the other's. The join then recovers nothing, and the time is `not_understood`
with the firewall as its cause. An absent message that would be named skew is tested likewise, within 2 s. Testing only there fixed the case, but not the worse form.

**Test.** `TestRandomizedSequenceNumbersAreNamed`, with two codecs and three skews. It fails without the fix.

**Cost.** Only a missed segment without a neighbour in the host's tap is tested.

**What remains.** The traces are not joined across the firewall: that needs translated numbers in every message identity. An offset below 4 MiB (1 in 512) hides a direction from the test.

## Two attempts that are not in the product

Together they passed the tests of `observe`, `query`, `stitch`, `tests/outages` and `tests/causes`, both cases and both controls. But `TestLiveIncidentReachesAlertmanager` got no alert within 30 s in 3 of 3 runs, against
21 and 22 s without them. Which of the two delays it was not determined. The first is suspected, since it makes a live answer await 2.1 s more coverage for an absent datagram.

**`known-brief-skew-doubles-messages`.** The join finds each segment held, but the lookup ends at 2.1 s, and the test of the clocks clears the pair by its other packets. The attempt searches a message that has passed the host, and is neither
captured nor recovered, at twice that distance. If the two ends are each other's nearest, it names `clock_skew` where the receipt precedes the send, and else `not_understood`. Doubled messages fell from 56 to 0, and 2 of 6 answers
became partial. A reply must be left to its call, or `TestSkewThatPassesTheLimitDuringACallDoublesNoReply` fails.

**`known-clock-offset-exceeds-uncertainty`.** If the raw times of a message are over 10 ms apart, its lookup also returns its transit under the offset of the pair's round trips. Without any, the distance is added to the uncertainty.
A reply gets none, since it is mostly joined without a lookup.

| Step | Wrong traces of seed 70105 (167 before) |
|---|--:|
| Events only | 3 |
| Calls too, since a recovered end leaves a call as the only sample | 1 |
| A reply that is the only sample takes the link's latency from its retransmitted call | 0 |

On the unused seeds 72101 to 72108 (random applications, `field-links`), wrong traces fell from 785 of 2,923 (13 to 377 a seed) to 1. Processor time was equal within the noise.

## The offset of a one-way message, as it is in the product

The second attempt above was built again in a narrower form. Only the sender's lookup of an event, or of a call without a captured reply, measures the clocks (`Probe.NeedsOffset`), and only if the raw times are over 10 ms apart.
It uses `BoundOffset`, which first reads the past. The trace takes that offset if a round trip gave it, and if the typical transit contradicts it. Without a round trip, the distance is added to the uncertainty.

**Test.** `TestLatencyOfAOneWayMessageIsNoClockOffset` failed before. In the case, wrong traces fell from 167 of 363 to 0. On the unused seeds 73101 to 73108 they fell from 654 of 2,752 (35 to 221 a seed) to 0.

**Cost.** None for messages within 10 ms. Beyond that, a one-way message needs both lookups, and one estimate for its tile and pair of hosts. A clock step within a trace is still not represented.

## A brief skew, as it is in the product

The first attempt was built again for received messages only (`requireNoDistantCopy`). Such a message must have passed its sender's tap, so its absence there is rare. A sent message is absent in every outage, and is not searched.

**Test.** `TestSkewThatPassesTheLimitBrieflyDoublesNoMessage` failed before. In the case, doubled messages fell from 56 to 0, and 2 of 6 answers became partial.

**What remains.** An answer with only the sender's trace is still `complete`, and shows the message as missed by its receiver's tap.
