# Incidents saw only failures

Found by independent testers (models) of outages, of the system's limits, of the record of requests and of known issues, and by one that reviewed the code.

| case | what it showed |
|---|---|
| `outage-crash-loop-is-no-incident`, `outage-dead-process-with-few-calls-is-no-incident` | 181 and 38 refused requests, and no incident. |
| `outage-lasting-failing-incident-vanishes` | An incident vanished once it filled three quarters of the window. |
| `outage-hang-before-restart-is-absent` | The restart took the symptoms of the hang. |
| `review-busy-instance-is-failing` | A healthy instance with 20 times the traffic was `failing` at 0.999. |
| `outage-incident-stays-open-after-recovery`, `outage-incident-since-is-window-start`, `outage-dead-host-becomes-link-interrupted` | The end, the onset or the kind depended on the window, or on an abandoned connection. |
| `known-false-incident-in-complete-result`, `known-false-incident-without-capture`, `outage-missing-capture-makes-healthy-relay-failing` | A consequence was stated as a fault of its own. |
| `limits-incidents-cubic-in-faults` | 2,400 stalls took longer than the deadline, and the work outlasted the request. |

**Cause.** The index held no success. A second without a symptom was taken for a recovery, a count of refusals for a share, and the window's start for an onset.

## Design

Each entry counts the replies of its tap by second, peer and sender. A block stores a series for each of its suspects, and one total for every other component and host.
For each suspect, `suspect.listEpisodes` is a cumulative-sum test: a failure adds 1, a success subtracts the tolerated odds, and an episode counts once the sum reaches 10.
Episodes are joined unless 5 s and a success lie between them. The thresholds of duration apply afterwards.

| option | verdict |
|---|---|
| Merge recurrences first, without successes | Tried in the study of root causes: a server that answers 99.9% gets two incidents. |
| A series for every component in every block | Not built: 2 million records in the alert's 15 minutes at 600 hosts. A scan returns two bits for a component that is no suspect. |
| Count only timely replies | Not built. A reply in a later slot lacks its call's type, so the count would need another read, or depend on coverage that arrives later. Late replies are the definition of `slow` anyway. |
| An uncapped sum | Not built. After a long fault, stray timeouts would extend it for as long again. With the cap, a busy crash loop falls into short episodes, so the duration is tested after joining them. |
| The usual odds as the least of any part of the window | Not built: the minimum over a month is several times too low. The seconds are pooled from the lowest odds upwards, without those that the pool so far makes unusual. |
| The profile's odds as the usual ones | Only as bounds. For a hidden component the denominator is its host's messages, which the profile's share does not fit. |

Faults find each other through an index by minute, and an absorption revisits only the callers of the absorbed fault. 20,000 stalls in 28 days take about 1 s with their set-up (`TestManyStallsWithWaitingCallers`).
The grouping keeps its place among the four searches, and ends 0.5 s after the deadline or at a cancellation.

## Each change by itself

Tuned on seeds 1 and 2 of all outage scenarios and both applications, 12 hosts at 1,000 messages/s: 87 faults. *Exact* is the right hosts and an onset within 1 s.

| state | named | exact | right kind | false, at 0.9 or more |
|---|--:|--:|--:|--:|
| `43e9737f` | 83 | 77 | 70 | 2, 0 |
| Successes and the cumulative sum, with the counts of `bug-incident-counts-and-suspects.md` | 85 | 81 | 73 | 2, 1 |
| Path faults claim symptoms in the order of their peers, and until the host's next success; `stalled` ignores the last second; a `failing` one can follow a backlog (together) | 85 | 82 | 77 | 2, 0 |
| A range of `clock_skew` or `not_understood` is no absent capture | 85 | 82 | 78 | 2, 0 |

## Unused seeds

Seeds 86001 to 86008 of the random application, in the ten outage scenarios and `no-fault`: 173 faults. Both programs read the same files. "Now" is `ddfb72de`, which has other fixes of the engine too.

| | named | exact | right kind, of the exact | false incidents | of those, at 0.9 or more | stated over true requests: 10%, median, 90% |
|---|--:|--:|--:|--:|--:|---|
| `43e9737f` | 171 | 163 | 151 | 5 of 179 | 4 | 0.80, 1.40, 2.60 |
| now | 171 | 166 | 155 | 3 of 177 | 2 | 0.64, 0.98, 1.35 |

Each seed has 95% to 100% named, in both. `no-fault` has no incident. The 98.8% misses the target of 99%: one missed fault has a single request, and one is listed only as waiting.
The two confident false ones are one healthy host of seed 86008, with 11 and 12 requests, in two scenarios. Nine of the 11 wrong kinds are rebooted hosts.
These scenarios have one fault of some seconds, so they show mainly that nothing was lost. The signalling application was not measured on unused seeds.

## Cost

A cold `incidents` of 12 hosts, in user seconds, alternately before and after the commit, on a busy machine: 1.93, 2.05, 1.79 against 1.86, 2.10, 1.69 for `full`, and 4.07, 3.89, 4.31 against 4.10, 4.16, 4.15 for `outage-mix`. The blocks grew by 4%.
`BenchmarkGroupOfAStorm` went from 0.39 s to 0.64 s, of which about 0.1 s is its new set-up (one run each). A scan for incidents returns two bits for each component and block, and 250 bytes for each suspect. It was not run at 600 hosts.

## Wrong guesses

- That the fault with the most requests should claim first. With true counts the order changed, and a host took the flows that its peer's fault had blocked 0.7 s earlier.
- That a majority of seconds with a reply means `slow`. A stall of 2 s ends in a burst of late replies, which made four stalls `slow`.
- That pooling cannot be too low. The generated test has a stall that ends in 25,000 replies without a refusal; the ordinary 5% was then ten times the pool, in 12 of 1,200 schedules. Refusals within twice the profile's odds are now always ordinary.

## Tests

`TestRateWindowAndSkewChangeNoIncident` draws 1,200 schedules: six kinds, crash loops, 0.6 to 300 calls a second, a skew of up to 2 s, and windows that start or end within the fault.
The earlier grouping fails 794 of them.
`TestHourOfUnevenHealthyTrafficHasNoIncident` and `TestRelatedFaults` cover the rest. It fails both. `TestGroup` keeps every expectation; its input now has successes.

## What remains

- The scenarios `aborts`, `refusals`, `breakers` and `pauses` make components refuse or pause again and again. They had no incident, and now have up to four in 25 s (seed 1). By the documented rule those are faults, but the ground truth lists none.
  Tolerating twice the profile's odds of timeouts and aborts removed none of them, since they come in bursts. It stays for applications whose usual share is above 2% (`TestTimeoutsAtTheShareOfTheProfileAreNoIncident`).
- Timeouts below 2% of a component's replies are no incident any more, however many they are.
- A hidden component is weighed against its host's messages. One that gets under a call a second on a busy host is no incident.
- A dead host whose capture file resumes after a reboot is `link_interrupted`: the file does not show the gap.
- The confidence is still a share of the evidence, and not calibrated.
