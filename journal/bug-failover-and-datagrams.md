# 5.6: a failover, a corrupt datagram or one tap's miss ended the query or split its trace

**Found by** an independent tester (a model), of the engine.

| case | how it showed | cause | fix |
|---|---|---|---|
| `engine-failover-with-skew-fails-query` | `message_in_two_traces` with 600 ms of skew on the standby | The search for a connection's other end stopped one tile away once the old holder had a part of it | It stops there only if the ends that it found enclose the connection. A host that receives nothing on the address around a missed packet also searches the other holders over the whole skew. |
| `engine-failover-shows-call-in-two-traces` | A call that was retransmitted to the standby was also the root of a second trace, with a false gap | Both holders decode it, and the sender's event has one peer | A run that only receives and resets such a retransmission is in no trace. Selecting it gives the sender's trace. |
| `engine-corrupt-datagram-fails-query` | `message_in_two_traces` after one flipped bit | The peer's copy counted as missed, and was recovered beside the host's own | A datagram with that number and length, at that time, that the peer lacks is the same one. If the headers differ, that instant is `not_understood` and the ends are still joined. |
| `engine-slow-datagram-call-missed-by-one-tap` | Two traces, or a false `not_delivered` | A recovered call without a reply in 500 ms was removed from the observation | It stays, with unknown delivery, and the solver weighs it as it does an event. It is `not_delivered` only if nothing follows from it. |

Flipping bits in each of the 20 bytes of a call and of a reply, at either tap (320 inputs), then gave no error, and no complete answer with a second trace. Before the header rule, a flipped id gave
a complete answer with a false unanswered call. Leaving the two ends unjoined in the partial answer failed the final check.

**Test.** `TestServiceAddressResolvesToAStandbyWithASkewedClock` (`engine/observe`), `TestCallThatIsRetransmittedToAnotherHolderIsOneStep` (`engine/stitch`) and the three tests of
`engine/query/datagram_test.go` failed before. The four cases and their controls hold. On seeds 7001 and 7002, `stated-cause` and `exact` of `loss`, `few-fields`, `failover`, `storm` and `full` are unchanged.

**Cost.** Deltas change. A tile in which a connection to a service address ends with a missed packet awaits 2.25 s of the other holders' captures.

**A field that is corrupt in the sender's tap.** An audit of this file (by a model) showed that value in a complete answer. If the two ends of a datagram differ in their fields, the lookup now reads both frames. If the
sender's checksum is valid only for the receiver's payload, that instant is `not_understood` (`TestFieldThatIsCorruptInTheSendersTapGivesNoCompleteAnswerWithThatValue`, which failed before).

**Left.** If the sender's copy has no finished checksum, a bit error in its tap and a middlebox that rewrites the field give identical captures, and the sender's value is shown (an expected failure in that test).
If the network lost a call, and its receiver's rule has only hidden steps, the captures equal those of a
tap's miss with a hanging handler; it is stated as `not_delivered` (`TestCallThatItsHangingLeafHandlersTapMissedIsDelivered`, an expected failure).

**Two mistakes**, found by an independent tester (a model) of the change for corrupt fields and `.255` addresses. A missed broadcast in a tunnel was called unicast, by its outer header (`TestOuterHeaderOfATunnelShowsNoUnicast`, which
failed before). `search` and `timeline` still show a field that `explain` knows to be corrupt, since only the join of two taps compares them; that has no test of its own.

An independent tester (a model) of these changes found the cost: within a tunnel, a unicast to `.255` passes for a broadcast again (6.7).
