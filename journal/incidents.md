# Incidents

**Problem.** `search` ranked a crashed controller 14th. Its causes count findings, and a call that timed out is a cause even if its callee was only waiting for the faulty one.

| option | result |
|---|---|
| Group the findings of a search at read time | Not built. An hour in which 40% of the site fails has about 10^8 findings. |
| Detect on counts, and trace a sample for the faulty host | Not built. A trace in an outage takes up to a second, against 300 ms for the whole result. |
| Attribute each failed request in its entry, and store one symptom for each suspect and second | Chosen. A query reads only the symptoms. |
| Compare failures with the calls that a component received | Not built. Hidden components have no such count, and most refusals come from them. |

## Each change by itself

Seeds 1 and 2 of every outage scenario and both applications, 12 hosts at 1,000 messages/s, 123 interruptions and faults. These were tuned on. *Exact* is the right hosts and an onset within 1 s.

| change | a faulty host named | exact | false incidents |
|---|--:|--:|--:|
| First version (signalling, seed 1 only: 31 faults) | 31 | 10 | 6 of 23 |
| Follow a timeout to the callee's own wait; absorb a caller's queue; an onset tolerance from the request rate (measured together) | 115 | 89 | 2 of 91 |
| Absorb a queue only if its component keeps calling; never merge hosts with a blocked flow between them (measured together) | 119 | 102 | 5 of 103 |

## incident-grouping

On the same seeds, with the solver of `c668fca4`, 99 of 123 faults were exact and 2 of 89 incidents false. Each wrong result had one of five causes.

| cause | change | result |
|---|---|---|
| Hosts were joined by their first onset alone. A flapping link that first failed 20 ms before a switch took one of its hosts, and a quiet host missed the first interruption | Compare all onsets, and join if most of the fewer agree | 12 more interruptions are exact (two workloads) |
| A component's calls after it resumed counted as calls during its hang, since a symptom spans a second | Count only the overlapping share | 1 more fault is listed |
| A component is slow or hung while its calls also meet another fault (3 faults) | None found: its queue and its calls look the same. The other incident names it in `waiting_components` | Both readings are stated |
| A backlog overloads a healthy component (both false incidents) | Absorbing it would hide a real fault that follows another. It gets `may_follow` and half the confidence | Both false incidents are marked, and one true one |
| A hidden hang is attributed to a later component of the same host (1 fault) | The evidence says that the calls are inferred | The host is right |

## Wrong guesses

- That hosts which go silent within 500 ms share a fault. Independent faults were 50 to 400 ms apart, and the first blocked packet dates a busy host to some milliseconds.
- That every silent component which has called into a fault suffers from it. That hid four real hangs. A hung component makes no calls, and one with exhausted workers does.
- That five timeouts with pauses of up to 3 s are a fault. A healthy device had six.

## Open

- A host behind a switch through which no request failed is in no symptom, and so in no incident.
- A fault that blocks only UDP has no path evidence.
- Grouping 240 dead hosts for five minutes (`BenchmarkGroupOfAStorm`, a busy machine) took 12.7 s, then 2.0 to 3.0 s once each fault kept its span and an index of its callers.
  A scan now joins the symptoms of one blocked interval within each block, which leaves a fifth of them: 0.34 s, against a target of 0.3 s for the whole result. Calls that each open a connection are not joined.

## Detailed rules: what counts, as of `5f4e611e`

- A timeout counts for what its callee was waiting for, across hosts. So do the requests in the queue of a component whose calls keep meeting the fault.
- A fault needs 10 failed requests, and must last a second or block the flows of two peers. A stopped agent fails no request, and is no incident.
- A pause of a second ends a fault, and one that recurs within 5 s is the same incident.
- The usual number of refusals is the lower quartile of the component's seconds in the window, or that of the worst other component of its class if that is less and the
  class has at least four. In a smaller class, refusals that fill over three quarters of the window are therefore usual.
- A host that is called only over UDP shows as stalled components, since no packet tells the two apart.
- A window is widened to whole seconds.

## Lost datagrams

A host that was cut off and called only by UDP made its healthy callee a `stalled` incident (`switch-interruption`, seed 71004). Two fixes were built, and each corrects that input.

| option | seeds 70601 and 70602 of all outages: named, exact, false | verdict |
|---|---|---|
| The engine marks an undelivered datagram as `disconnected` if its sender hears no peer | 83 and 78 of 88 faults; 2 of 90 incidents | Chosen: it corrects `explain` too |
| In addition, a sign of its own for an unanswered datagram that is not open at its covered callee, blamed on the end that loses those of more peers (80 lines) | The same in every scenario | Dropped |
