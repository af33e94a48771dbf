# Multicast with a third member, or to the sender's own host

**Found by** an independent tester (a model) of the clients. The tests are in `engine/query/journey_multicast_test.go`.

| How it showed | Cause | Fix |
|---|---|---|
| A datagram that only a third member had captured got evidence at its receiver, and the pcapng export failed. | The sender recovered it from any member. | Only the receiver's tap counts, so it is a lost message. |
| The sender "lacked all the traffic" with a member, and a lost reply was two gaps. | The flow counted only for the receiver of its first datagram. | It counts for every peer. |
| A failure for a component of the sender's host was absent from a complete answer. | A message within a host is inferred, so the datagram was discarded. | Its tile is `not_understood`, and `detail` names the failure. |

**Events to the sender's host** are now observed steps. The decoder adds a sent and a received copy (`addLocalReceipt`), and the solver sends the events of that pair and protocol on the wire
(`Variant.GroupEvents`). Doing so only for the captured types turned a lost `Notice` into an inferred `Alarm` at 1.000. `TestMulticastFailureToTheSendersHostIsNotOmittedSilently` and
`TestEventsOfAMulticastPairAreSentOnTheWire` show it, and the tester's script holds.

**Cost.** A new format of solutions. If the sender's tap misses such an event, its trace lacks the step, and has `possible_loss` and a confidence of 0.5. Unicast events of the same pair and
protocol are not inferred near a multicast one.

**Open** (`local-multicast`, an expected failure). A multicast call or reply, and an event for a component with standby hosts, are still inferred. That was not attempted.
