# 18.1: confident traces and steps of outages were wrong

**Found by** `kilnsim accuracy` (12 hosts, 1,000 messages a second, 150 queries), as the leads `host-reboot` 74004 and `outage-mix` 74002. Each wrong step was compared with the truth. There were four kinds.

| kind | cause | fix | before | after |
|---|---|---|--:|--:|
| A hidden callee awaits an unsent call. Its caller times out, and seconds later a reset aborts that call. The trace lacked the callee's late reply. | No tile sees both ends, and no packet of that run leads to the later one. | If the final block aborts such a call, the run is parsed again with that block (`listLateAborts`). If that fails, the run has at most 0.5. | 74004: 91 of 223 confident traces wrong; 299 of 684 exact | 0 of 131; 648 |
| A call to a dead instance was stated where one on the caller's host hung. | The cause had the cap for that twin, but the step and the trace did not. | They get it too. | 74002: 24 of 140 | 0 of 103 |
| A hung component's call to one of several instances was a hidden one at 0.9999. It had gone to another host, after the hang. | The absence of a packet at the usual time counted as evidence. | After a stalled component, such a message of an overdue run has at most 0.95, unless its receiver sends on the wire. | `outage-mix`, random, 101162: 246 wrong confident steps; `visible-hang`, random, spans, 101217: 138 | 0; 6 |
| A hidden call's timeout was the cause at 0.9985, where the next call had the same timeout and left no packet (`unsent-calls`). | The tile fitted a stall to the failures, but the silent route kept its prior of 12 bits. | Beside a stall, a silent route with a stated timeout costs 4 bits. | 0.9985 | 0.85, with the unsent call as a candidate |

The second and fourth kinds have equal captures, so only the confidence can change. The first and third have 74004, 74002, 101162 and 101217 as tuning seeds.

## Not kept

| attempt | result |
|---|---|
| Doubt every hidden message with a remote alternative in an overdue run | Confident causes 19 to 13 in `slow-dependency`, random, 101160, whose hidden callees do send on the wire |
| Also in every cut lattice of an outage | 4 fewer wrong steps of 73 in `link-interruption`, random, spans, 101211 |
| Limit each unsent step by the confidence of its cause | Not tried: a cut lattice caps that cause, so hardly a trace of a host's death would stay confident |

**Tests,** each seen to fail before: `TestHiddenCalleeRepliesOnceItsUnsentCallIsAborted`, `TestUnsentCallIsUncertainBesideASilentLocalInstance`, `TestStalledCallerHasNoConfidentCallToALocalInstance`
and `TestUnsentCallIsACandidateBesideAnEqualHiddenTimeout`, whose expected failure is what remains of `unsent-calls`.

**Cost.** A query parses such an aborted run once more. Those runs are now exact, but not confident. In 74002, 13 right traces are no longer confident.

## What remains of `outage-targets`

The wrong causes of 52 outages (101150 to 101219) were counted by class. The two largest have equal captures, and confidences of 0.5 to 0.8: under a model from spans, the timeout of a hidden call
against that of the stuck call within it, and an unsent call with two dead receivers. The next is the path of equal requests in a backlog. None was changed.
