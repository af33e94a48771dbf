# A port filter on every host hid the alarms that a failure requires

Bug 16.2. An independent tester (a model), with applications that the project had not seen, found `unseen-filtered-port-hides-required-alarm`: a `complete` answer had none of ten alarms.

**Cause.** The model's requirements listed only the messages of a successful activation, and none in the case of a captured reply.

| Option | Outcome |
|---|---|
| Count such replies as the successes of an ordinary requirement | Rejected by reading: a sender drops events while their receiver is down, and sends no packet once a dead host's ARP entry expires. This cause makes the answers of *all* hosts partial, so an outage would have hidden itself |
| Replies in three tiles, no packet with a receiver's host for 32 s, and that host's own tap has frames | Chosen (`observe/caserequirement.go`). A tile without a failure costs one pass over its events, and only on a host that has such a rule |

**Test.** `TestFilterOfAMessageThatAFailureRequiresIsNamed` failed before. Its controls are sent alarms, and a receiver that is down.

**Remains.** The filter goes unnoticed if the two hosts have other traffic, or if the receiver has no tap. A model whose alarm was since removed gives the same captures, and the cause says so.
