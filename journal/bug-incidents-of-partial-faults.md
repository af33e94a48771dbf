# The weighing of successes lost or misplaced partial faults

Found by an independent tester (a model) of incidents, on recordings of kernel TCP. All five were regressions of `bug-incidents-see-only-failures.md` and `bug-incident-counts-and-suspects.md`.
Their generated test had only faults that fail every call, alone on their host. Each case was recorded once, and the programs before and after the fix read the same files.

## `incidents-third-of-requests-failing-is-no-incident`

442 failed requests, 30% for 36 s, were no incident. The usual odds were pooled second by second, from the lowest. A second of the fault with at most 9 failures joined the pool, and raised it enough to admit the next.

| option | verdict |
|---|---|
| Pool whole blocks of 10 s | Not built. A block with 2 s of the fault is ordinary on average, and raises the odds tenfold. |
| Admit a second only if its neighbours are ordinary too | Not built. The first and the last second of a fault still join. |
| Split the series where its share of refusals changes, and admit only segments that are ordinary as a whole | Chosen (`appendSegments`). The case has 441 requests. |

`TestFaultOfAShareOfTheCallsIsOneIncident` draws 600 faults of four kinds that fail 20% to 80% of the calls. The earlier code fails 9 of them. With the segments 2 still failed: their onsets were 4 s and 21 s late, since seconds with fewer than 10 failures
ended an episode. That allowance now decides only whether an episode is an incident (`hasUnusualRefusals`), and the odds decide its extent. None fails.

The first draft of the test also expected an incident in a window that lies wholly within the fault, with no other instance. Nothing there shows that a minority of refusals is unusual, since a profile can have less load than the site, and
docs/incidents.md says so. Such windows now have healthy instances. A lasting partial fault of a single instance therefore still leaves the alert after its 15 minutes.

## `incidents-passed-on-failures-in-profile-hide-own-fault`

174 failed requests were no incident, because the profile's odds counted the failures that the component had passed on, and symptoms count only its own. `countOwnFailures` omits the cases of failed calls, the handlers of failure messages, and
the share of a choice that followed a failure. Test: `TestProfiledRefusalsAreOnlyAComponentsOwn` (0.63 before, 0.03 now).

## `incidents-dead-service-after-link-outage-is-absent`

A path fault of 3 s stayed open with 583 requests, because only an application's reply was a success of the path. A refused SYN now is one too, and so is a failed TCP call that the callee's tap holds and that no block has met.
Counting every inbound RST was not built: a host that receives nothing still resets its own connections. The case has 115 and 468 requests. Test: `TestAnswerOfAKernelIsARoundTrip`.

## `incidents-lost-syn-acks-make-healthy-server-slow`

A SYN at the callee's tap without a connection was taken for one that the callee had dropped. It showed in 3 of 4 recordings, as `slow` with 27 to 40 requests. The flow summary now has a bit for an outbound segment, and a SYN with a SYN-ACK stays a sign of the path.
Wrong guess: that the callee's attribution could carry this. A received attempt has no run there, so it had none; the finding gets it directly. Test: `TestSuspectAgreesWithBothTaps`.

## `incidents-mtu-black-hole-blames-healthy-callers`

A blocked flow named its receiver unless the sender received nothing. A server that loses only its large replies so made its two callers the incident, at 0.996.

| option | verdict |
|---|---|
| Always name the sender of a blocked reply | Not built. A caller that loses its link would blame each of its servers. |
| Exchange the ends when simultaneous faults are joined | Not built. Many callers with fewer than 10 requests each have no fault to join. |
| Before grouping, test each sender's blocked flows as one fault | Chosen (`attributeToSenders`). It needs two receivers that have successes meanwhile and no other witness. The flows must be an incident without the largest receiver, so a stray loss changes nothing. |

Test: `TestBlockedFlowsOfOneSenderNameIt`. Still open: with one caller, with two such servers that share their callers, or within about 3 s, the receivers are named. Hosts behind one failed switch that talk to each other, and have one outside peer, blame that peer.

## Cost

The flow summary has a fourth state bit in the same five bytes, which changes the derived records. The other changes run only for failed calls or for components with symptoms.
