# Losses of the network and losses of a tap

The generated variants failed most often, among the causes in the join, where the network's behaviour passed for a tap's.

| Symptom | Cause | Change |
|---|---|---|
| Datagrams that the network lost were delivered | Two absent inbound datagrams within 10 ms counted as a burst of the tap | Only a packet that has certainly passed the tap proves a burst. A failed call in a burst has an unknown delivery. |
| `capture_loss` in lossless captures | A slow original was paired with the peer's retransmission 200 ms later; a fast retransmission was acknowledged before its estimated arrival | The peer's copy must fit the time of the host's, and the host's own copy bounds the retransmission. |
| A refusal before an accepted SYN | The callee waited 600 ms for a repeated SYN | It waits for the connect timeout, unless the caller's tap holds the RST. |
| `clock_skew` for an unreached UDP peer | No packet in common | If neither tap has received anything, no skew is needed to explain them. A forward search of 512 s was rejected, since live answers would wait for it. |
| A capture interruption that did not occur | The jump of the sequence numbers was measured from a retransmission, or over a missed packet | Outstanding and recovered bytes do not count. |
| One missed packet split a trace on the first connection of two skewed hosts | The clock of a peer's tile was sought only in the host's earlier tiles | Without any estimate, the tiles within the skew limit are compared. |
| `clock_skew` in a one-way outage | Only payloads counted as packets in common | SYNs, FINs and RSTs count. |
| A doubled RaSTA telegram | The receiver confirms a retransmission response, and with it the numbers of the rejected PDUs | The window follows the last telegram of the tile until it is accepted. |

## What failed

- Matching all RaSTA retransmissions in each step of the window was cubic: variants with 2,600 packets did not end in 9 minutes. They take about 1 s with one chain and indexed requests.
- Confirming an interruption with the repaired packets deadlocked, since the test of skew within a repair also searches interruptions. Only the observation confirms now.
- A message of which each tap missed another segment becomes an observed step if `Segment.MissedByPeer` is deleted. That was reverted: the simulator's truth and its scoring
  define such a message as lost (one of 53,000 in `storm`), and must change with it.

## Labelled, not solved

- A datagram that is over 1.5 s late, and a retransmission over 2 s after a missed and unacknowledged original, are still two steps. The earlier tile cannot wait for them, and the
  later one has no sign. The lookup of the later step finds the earlier one, and makes the answer partial.
- A field that differs between two taps makes the answer partial, unless a checksum confirms the sender's copy. One rule in the repair replaced two in the query and the observation.
- A segment that is repeated after 125 s of silence remains two messages: only a search of 1,000 s for every message after an idle time would find it. A restarted UDP sender and one that
  resends give equal captures, and still get one answer.

Tuned on variants 0 to 1,999 of three recorded corpora (executions from 0, 2000 and 50000), and on `field-links` and `flapping` with seeds 101 to 104.
