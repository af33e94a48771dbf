# A call that its caller gave up was evidence against a healthy callee

Found by an independent tester (a model) of the clients and connectors, on Node, nginx and urllib3 over kernel TCP. Each find was recorded once, and both programs read the same files.

| recording | `7b392ee0` | now |
|---|---|---|
| A gateway cancels a parallel call when the other fails | also `fares` stalled, 70 requests, 0.985 | only `timetable` failing |
| It hedges the call to `fares` after 25 ms | also `fares` slow, 166, 0.994 | only `timetable` failing |
| Clients leave after 12 ms, and it passes that on | also `fares` slow, 150, 0.993 | only `timetable` failing |
| `timetable` spends 270 ms of a deadline of 300 ms | `fares` stalled and the gateway failing, 0.99; `timetable` absent | only `timetable` slow |
| An IPv6 attempt is refused, and IPv4 works | `timetable` refusing, 100, 0.99 | none |
| A paused server behind a pool of 4 connections; 86 requests fail | the gateway failing, 0.987 | `timetable` stalled, 86, 0.888 |
| A killed server behind a circuit breaker; 172 fail | the gateway failing, 0.993 | `timetable` refusing, 166, 0.888 |
| A paused server whose accept queue fills | link interrupted, 212, and stalled, 19 | stalled, 231 |

The 44 simulated outages of seeds 1 and 2 have the same incidents and counts before and after.

## Abandoned calls

**Cause.** Every unanswered call had the sign `NoReply`, however briefly its caller had waited.

| option | verdict |
|---|---|
| Omit the calls of a request that has already failed or ended | Not built. It needs the right run, and a caller without a tap has none. |
| Compare the wait with the longest duration of the profile | Not built. One outlier in the profile would hide a slow callee whose timeout the model lacks. |
| Compare the time to the caller's FIN, RST or cancellation with the 99th percentile, and with the shortest timeout | Chosen (`isAbandonedEarly`). A hung callee ignores the FIN, and so stays a suspect. |

The caller's entry stores a `Wait` for such a call, with what had taken most of the activation's time. A failure whose cause is that call follows it, and so does a failure of the
caller's own that did not await the call. The result is thus the same whichever of the two the solver states.

Wrong guess: that the time up to the cancellation shows a slow caller. Under periodic requests the solver gives a call that is 280 ms late to a later request. The time up to the reply holds either way.
A fifth of those calls are in no run, so that incident has 94 of 120 requests.

**A regression.** An independent tester (a model) of the engine found two faults that the percentile alone hid: a hung Node server, whose profile had 3% of slow calls from another caller, and a callee that took 85 ms instead
of 4 under a shared deadline, as 2% of its profiled calls had. A call is now also late after four times the median, unless its run shows another reason to give it up: a parallel call that has failed, or a hedged one (`isCallNeeded`).
Both scripts and their controls then held, and the recordings above were unchanged. Test: `TestSlowCallsInTheProfileHideNoTimeout`. Its first draft had a deadline of five medians and failed with the fix too: the
duration of a handler adds up the delays of an early reply and of the last one, so for such a handler the bound is about eight medians. That sum also decides answers, and was left as it is.

A callee is judged by the profile, so one that is always slower in production can still be `slow` if its callers give up. A hung server that reacts to the FIN, or a hung gRPC stream, is no symptom if its deadline is unknown to the model and below both bounds.

## Fallback to another address

A failed attempt is omitted if its run has a call to that host and port on another address within 500 ms. Any such call of the host sufficed at first. The tester of the engine showed that this hid a dead address
between which and a healthy one a caller alternates (`TestCallsOfOtherRequestsToASecondAddressAreNoFallback`). It still suffices for an attempt in no run. `search` and the trace still list the attempt.

## Calls that no longer reach a stopped callee

**Cause.** After the first few calls, nothing on the wire names the callee. Those few were under the 10 of an incident, and the caller's failures were its own.

A caller that fails by itself also leaves its callee silent. The difference is in the last calls: `listFinalFailures` needs two more failed calls than are ordinary, with no success after them. One timeout before a caller's own fault changes nothing.
The same test decides whether SYNs that the callee's tap holds, and that get no answer, continue a stall. Taking every such SYN for a stall was not built: a host whose firewall drops its input or output gives the same packets.

Still open: the caller must call the stopped component directly, a pool of one connection has too few calls, and so has a pool whose calls never time out. A window that starts after the accept queue has filled shows `link_interrupted`.
`explain` still states the caller's own reply as the cause of a request that waited for the pool.

A `failing` incident also lost up to a second at each end, if that second was ordinary as a whole: 108 and 115 of 120 requests. `extendEpisode` adds an adjacent second whose failures continue it at half its rate or more.

## Tests and cost

`TestIncidentOfCallsThatTheCallerEndsOrOmits` (seven of its ten cases fail without the fix; the others are controls), `TestRefusalOnOneAddressIsAnIncidentOnlyWithoutAFallback` and `TestSpentDeadlineNamesWhatTookMostOfIt`.
`TestSuspectAgreesWithBothTaps` now expects the sign `IgnoredHandshake` for a SYN that both taps hold. That incident is still `link_interrupted`, which the first test checks.

An entry has a flag for each wait, and a block a new sign, so the format of the index changes. The new code runs only for failed calls.
