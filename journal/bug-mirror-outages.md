# Under a mirror port, answers named the healthy end of an interrupted link (`mirror-outages`)

**Found by** a model, while it wrote the expected failures of `expected-failures-of-costs.md`.

**How it showed.** On a site of 6 hosts with 3 a tap, 18 of 24 answers said that the healthy `ctl-001` was disconnected, and not `ctl-002`.

**Cause.** The disconnected end of a blocked flow is the one that hears the smaller share of its peers, and every stored inbound packet counted as heard.
A mirror of the ingress shows a packet between two of its hosts once, so it is stored for both. A disconnected host therefore heard the retransmissions of its neighbours.
By the same mistake, a dead host whose link stays up hears everything that the switch sends to its port.

**Fix.** Under a mirror, a packet counts as heard only with a proof (`readArrivedPackets`). A TCP segment must belong to an exchange of a payload and its acknowledgement within 100 ms.
A datagram from a host of the same tap must have its second copy. The search for a sender of datagrams that receives nothing uses the same packets.

**Options not built.** Ignoring every peer of the same tap leaves no evidence on a site with one tap. Ignoring blocked peers still counts the datagrams of the others.

**Measured.** `kilnsim accuracy --scenarios host-death,host-reboot,link-interruption,switch-interruption --hosts 6 --hosts-per-tap 3 --host-rate 100 --queries 40`, both applications.
Seed 1 and the seeds 110001 to 110004 (89.4% before, 94.8% after) were used for tuning.

| Seeds 120001 to 120008, about 1,880 failures | Before | After | A tap on each host |
|---|--:|--:|--:|
| Faulty host | 83.6% | 93.2% | 93.6% |
| The same in `host-death`, signalling, with its range | 78.9% (27.5 to 100) | 98.4% (92.5 to 100) | 98.7% (92.5 to 100) |
| Stated cause | 82.0% | 82.0% | 83.3% |

**Tests.** `TestFaultyHostOfALinkInterruptionIsNamedUnderAMirror` had 25% before. `TestOnlyAPromptExchangeShowsAWorkingPath` has the cases of the proof.

**Cost.** A search for the disconnected end reads the tile of each peer of the same tap that sends datagrams.

**Left.** A datagram from another tap to a dead host with a live link still counts as heard. In `link-interruption` of the random application, the stated cause is 7 points below that with a tap on each host (54.6% and 61.6%).
