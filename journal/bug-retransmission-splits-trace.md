# A network outage above 2 s split a trace (5.3)

**Found by** independent testers (models) of the engine and of queries.

**How it showed.** A TCP message that arrived 3 s after its first transmission was in two traces, or was "received" at once with a `capture_loss` gap at
a tap that had missed nothing.

**Cause.** `isDelivered` took a segment for delivered if the next tile showed neither its acknowledgement nor a retransmission, so the receiver
recovered a transmission that never arrived. And the two ends of a message were sought only within 2.1 s of each other.

**Fix.** Recovery needs an acknowledgement at one of the two taps. If a lookup on TCP finds nothing, it follows the transmissions in the sender's tap
(`observe/transmission.go`): forward until they are acknowledged or stop, or backward to the first. Both directions use the same packets, so the join
stays mutual. Such a message is no sample of the clocks, and a round trip above 100 ms is no longer split evenly between the two directions, which
had shown half of the delay as skew.

`search` listed such a failure once for each tap, and left the causes behind it unresolved. If a receiver's sighting has no sender's near it, the rollup now
searches the sender's earlier entries, up to 128 s back (`TestRetransmittedFailureIsOneFinding`).

**Tests.** `TestRetransmittedMessageIsOneStep` (calls and replies, 1.4 to 12.6 s, with the transit time) and `TestSegmentThatIsNeverAcknowledgedIsNotDelivered`.

**Cost.** On a live cluster, a trace with an unacknowledged segment is partial while the sender may still repeat it: 4 s after the first transmission, and
longer after each later one.
