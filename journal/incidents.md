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

## Wrong guesses

- That hosts which go silent within 500 ms share a fault. Independent faults were 50 to 400 ms apart, and the first blocked packet dates a busy host to some milliseconds.
- That every silent component which has called into a fault suffers from it. That hid four real hangs. A hung component makes no calls, and one with exhausted workers does.
- That five timeouts with pauses of up to 3 s are a fault. A healthy device had six.

## Open

- Behind a switch, a host that still hears its neighbour often blames its peers, and is then missing from the incident.
- A component that is overloaded by the backlog after an interruption can be listed as `slow`.
- A fault that blocks only UDP has no path evidence.
- Grouping 600,000 symptoms (240 dead hosts for five minutes, `BenchmarkGroupOfAStorm`) takes 2.0 s on a busy machine. It took 12.7 s before each fault kept its span and an index of its callers.
  Merging the symptoms of one blocked interval at their holder would remove most of them.
