# Multicast with a third member, or to the sender's own host

**Found by** an independent tester (a model) of the clients. The tests are in `engine/query/journey_multicast_test.go`.

| How it showed | Cause | Fix |
|---|---|---|
| A datagram that only a third member had captured got evidence at its receiver, and the pcapng export failed. | The sender recovered it from any member. | Only the receiver's tap counts, so it is a lost message. |
| The sender "lacked all the traffic" with a member, and a lost reply was two gaps. | The flow counted only for the receiver of its first datagram. | It counts for every peer. |
| A failure for a component of the sender's host was absent from a complete answer. | A message within a host is inferred, so the datagram was discarded. | Its tile is `not_understood`, and `detail` names the failure. |

**Open** (`local-multicast`, an expected failure). A datagram to the sender's host is still no observed step, and the inferred one can differ from it. The tester's script requires one, and ends at the partial answer.

**An attempt that was undone** (abe4ee19). The decoder gave such an event a sent and a received copy, and the solver expected all events of that pair and protocol on the wire. Doing so only for the captured types
had turned a lost `Notice` into an inferred `Alarm`. An independent tester (a model) of the change found two regressions against `170a731`: a multicast heartbeat split all 80 traces with a hidden event
of that pair, and one missed datagram split its trace without a gap. Both are more ordinary than the bug.
