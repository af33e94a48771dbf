# Links to other requests

journal/stated-cause.md has the first design: a backward search on the host of the failure. This entry has what it missed, and why.

Tuned on `locks`, `breakers`, `mutexes`, `pauses` and `failover` at 18 hosts, seeds 31 to 41 and (for one regression) the seed of 9611 to 9618 that showed it;
`full` and `storm`, seed 31; recordings 11 to 14 of `examples/routes`; and one live recording of 24 machines. Most misses come in episodes of 20 to 150
failures with one opener or blocker, so a single episode moves a workload by tens of points.

## Breakers

| miss | change | gain by itself |
|---|---|---|
| 0% on some real recordings: their 30 s of profile opened the breaker never or once, so none was mined | Presume one where a choice just before a call replies with a failure. Use it only after two failed calls with no later admission | recordings 13 and 14: 0% to 100% and 93.5% |
| The trial call of a half-open breaker counted as proof that it was closed | An open call after the last failure is no admission | recording 14: 93.5% to 100% |
| A hidden call that is refused at once is in no run; several breakers of one handler share a reply; a handler has unguarded calls of the type | A failure reply that is no conflict stands for the call. Every matching breaker is tried, on the steps that the refusal skipped | together: random 31 and 32, 65% to 100% and 91%; signalling 32, 84% to 99.5% |
| The successful calls of a failed fanout counted as admissions; the solver gave the abort to another step | A fanout is one attempt. The solver's other origins count as presumed failures | together: random 33, 37 and 38, from 32%, 38% and 45% to 74%, 98% and 100% |

A presumed breaker first also matched choices that propagate a failure, which gave each random application up to three useless ones.

Failed: moving the trip back where a series of failures exceeds the threshold changed nothing on eleven workloads, and made the first opener wrong more often on
recording 11 (100% to 88%). Not counting a retry as an admission changed nothing. The first opener is right in about 90% of the links, so its factor fell from 0.98 to 0.9.

## The call ahead

The blocker is the call that was the oldest open one for most of the wait. That holds for a mutex and for a pool, and a later call that overtakes the waiting one
refutes it, unless the calls with equal fields form a queue of their own. It also covers hidden callees and calls that were never answered.

| attempt | random 32 | other |
|---|---|---|
| Before | 47% | recordings 13 and 14: 90% |
| Drop a rival that a later one overtook | 21% | It is wrong for a pool |
| The oldest open call | 68% | recordings: 100% |
| A hidden rival with a timeout ends at its estimated reply (dropped) | 68% against 70% | random 31: 34% against 37% |
| One hidden reply refutes no queue | | random 37: 15% to 55%; 39: 80% to 93% |
| Nor does it end a blocker, if a captured reply follows | | random 34: 59% to 80%; 35: 86% to 77% |
| Calls of one packet are ordered by their replies | | one signalling seed: 15% to 100% |

On starved live machines 84 such links were stated at 0.8 to 0.95, and none was right: every call waited for the processor. Requiring prompt replies of other
components removed 48 of them, but also 40% of the right links of signalling 31. Comparing each reply type with its usual delay removed one. The confidence now
follows the longest silence of the host during the wait, which puts 76 of 105 below 0.6 and keeps every right link. A hidden blocker is right in about a third to a half
of the links, because the solver cannot tell equal hidden calls apart.

A component that stops as a whole while its host sends gives the same packets as a call that holds it, and had 0.81 too. The link now has at most 0.48 if the callee sent nothing for
half of the wait, unless the blocker awaited a captured reply for that long. On seeds 70101 and 70102 at 18 hosts no link was lost. That lowered none of the 113 links of
signalling `mutexes`, and about 20 of the 183 of the random application, most of them right and with a hidden callee.

## Opposing routes

`lock-holder` was 0% in `full`, live and simulated. Its lock excludes another key and expires, which no declaration could say. Mining was not tried: a profile holds
2 to 9 such conflicts. With `opposing` and `expiry_ms` it is 46 of 46 at 60 hosts, and 76 of 83 on the live recording. The 172 queries of that workload took 3.30, 3.38 and
3.41 s of user time with the declaration, and 3.31, 3.35 and 3.44 s without. A second search with a later bound for the conflict found no further holder.

Two uses whose bounds overlap had their estimated order with 0.8, however far apart they were. Letting the doubt fall with the distance raised the links at 0.99
from 29 to 35 of 46, none wrong.

## A holder of an hour earlier

| option | result |
|---|---|
| Scan every tile | 5.1 s for one host at 200 messages/s, with a key that is requested throughout |
| Carry the held locks forward in each slot's record | Not built: one read, but the record would depend on all earlier ones, and the backfill runs newest first |
| A filter of the field values of each slot | Not built: a held key is in every slot, in the refused requests |
| The locks that the runs of each slot acquire or release | Chosen: 50, 60 and 70 ms after a restart of three collectors on loopback, the start of the command included |

A slot with absent coverage has no index and is scanned, so the index changes no answer. For the same reason the limit of 20,000 runs is gone. An index costs about
30 ms of processor time for a slot of a busy host, about as much as solving it, and only hosts with a lock that lasts over 2 s have one. Capture files have none.

## Held-out seeds

`kilnsim accuracy --hosts 18`, pooled, with the range of the seeds. "Before" is 0bc4870 on the same seeds.

| metric | seeds | signalling | before | random | before |
|---|---|---|---|---|---|
| `lock-holder` in `locks` | 9601-9608 | 99.7% (98.5-100) | | 99.3% (97.4-100) | |
| `breaker-opener` in `breakers` | 9611-9618 | 94.0% (79-100) | 92.2% | 86.3% (62-100) | 31.3% |
| `queued-behind` in `mutexes` | 9621-9628 | 99.9% (99-100) | 95.3% | 59.1% (29-98) | 13.6% |

Seeds 9601 to 9608 gave 50.8% for the random breakers, which led to the last row of the first table; hence the later seeds. Of 4,320 links at 0.99 or more in `locks`, 3 were wrong.
In `full`, signalling, the holder was right for 83 of 83. Recordings 9601 to 9604 of `examples/routes`, before that last row: holder 99.8%, opener 97.7%
(96.3-100), call ahead 49 of 49, and 3 of 1,612 confident links wrong. A breaker's or a queue's link never reaches 0.99.
