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

## Unused seeds

`7b392ee0` against `26cfe1ee`, on 12 hosts with 150 queries. The storms have the seeds 102000 to 102009 (random) and 102000 to 102003 (signalling). The outages are eight scenarios with both models, from 102050 to 102065.

| workloads | right causes | confident causes | of those, wrong | exact traces | wrong confident steps | wrong confident traces |
|---|--:|--:|--:|--:|--:|--:|
| Storms, random | 2,376 to 2,377 | 1,265 to 1,258 | 6 to 6 | 656 to 655 | 330 to 322 | 0 to 0 |
| Storms, signalling | 1,446 to 1,452 | 1,010 to 993 | 0 to 0 | 329 to 326 | 48 to 41 | 0 to 0 |
| Outages, signalling | 1,868 to 1,868 | 622 to 618 | 0 to 0 | 1,120 to 1,121 | 51 to 51 | 0 to 0 |
| Outages, random | 1,331 to 1,334 | 331 to 331 | 1 to 1 | 1,503 to 1,624 | 702 to 746 | 4 to 0 |

So only the first kind recurred there. The wrong confident steps of random outages did not fall: 596 of the 746 are of `outage-mix` 102063 and `hidden-hang` 102057 from spans, in traces of a low confidence.

## What remains of `outage-targets`

The wrong causes of 52 outages (101150 to 101219) were counted by class. The two largest have equal captures, and confidences of 0.5 to 0.8: under a model from spans, the timeout of a hidden call
against that of the stuck call within it, and an unsent call with two dead receivers. The next is the path of equal requests in a backlog. None was changed.
