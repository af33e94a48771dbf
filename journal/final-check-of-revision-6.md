# The final check of solver revision 6

By an independent tester (a model) that wrote none of the product. No acknowledged data was lost, and no `complete` result differed from the capture files.
Two partial results overstated what they knew, one had an outdated `detail`, and five schedules refused queries on a saturated machine.

The runs used `9505b1a3`, and those marked † `6b1d3daf`, whose product differs in one line of `internal/engine/query/other_end.go`.
They shared 32 cores with CI and other work, at a lower priority. The load average was 18 to 118, so none of them shows the limits of time on an idle machine.

## The promises

From the brief, the list of promises at `43e9737f`, and [guarantees.md](../docs/guarantees.md). *Schedules* are those of `kilnsim faults`, and *record* is `tests/promises`.
The record's checker had no rule for what is in italics; `tests/promises/consistency.py` adds those. Eight planted errors in a recorded history each violated the expected rule.

| Promise | Schedules | Record | Result |
|---|---|---|---|
| P1: acknowledged segments and holds survive; copies return | Each segment | Missing ranges; *packet counts of each host in each phase* | Held |
| P2: resent, never served twice | Each segment | *Packet counts* | Held |
| P3: loss is reported, never filled in | Scorer | Scorer; *each piece of evidence is a captured packet* | Held; see `capture-end` |
| P4 to P6: labels, rules, no contradiction, order | Scorer | Scorer in imports; *every step of live seeds too* | Held |
| P7: equal bytes everywhere, across restarts | Oracle | Capture files; *equal traces by id; a complete answer stays so* | Held; see `stale-missing-detail` |
| P8: 10 s; complete, partial with its ranges, or refused | Yes | Yes | No query took over 10 s. One had no response, and one schedule named wrong ranges |
| No refusal with one collector impaired, given spare processor time | Yes | Yes | 56 refused or reduced requests, without that time |
| Searches, incidents, timelines and exports equal those of the files | Without incidents | Yes; *timelines, pages, ids, the causes of findings* | Held; one false incident in a partial result |
| A centre's loss, the tiebreaker, the archive, a restore from it | Zones only | Yes | Held |
| Derived records change no answer | Yes | Deleted before the archive's second fault | Held |
| Revocation within 5 s; the audit log | No | Yes | Held |
| Bad input is refused; acknowledgements resume within 1 s of a death | Yes | No | Held: at most 0.23 s and 0.42 s |
| An upgrade loses no data | `--previous` | No; `operator_upgrade_load.py` instead | Held |

Not checked here: the brief's scale, accuracy and speed; balance over a minute; clock steps; admission of small queries; the 2 s for acknowledgements after a centre's loss;
protocols, models, pages and alerts; `--bootstrap`, `serve` and the atomicity of exports.

## Fault schedules

`kilnsim faults --seed 125000 --schedules 48 --parallel 5`, once: **42 of 48 passed**, at a load of 27 to 118.

| Count | |
|--:|---|
| 12,582 | segments acknowledged, and 3,216 holds; none lost |
| 5,442 | queries: 2,787 complete, 2,153 partial, 257 refused, 245 without a response |
| 112,651 | traces compared with the oracle; and 3,432 findings, 9,846 visits and 384 bundles |
| 6 of 178 | confident causes wrong; and 125 of 281,872 steps |

The six causes violate no rule, and were not traced: a passing schedule keeps no history. The count includes partial answers, and live replays, whose delays differ from the model's.
Offline, the fixtures' own queries have none wrong of 13.

| Seed | Load | Violations | Trace |
|---|--:|---|---|
| 125000 | 35 to 93 | 15 `availability` | Starvation: answers reduced to their causes, and refusals for overload or the deadline. |
| 125001 | 35 to 116 | 28 `availability` | The same. |
| 125035 | 50 to 68 | 4 `availability` | The same under 2.5 s of skew, which needs more processor time (known issue 10.5). |
| 125046 | 67 to 77 | 9 `availability` | Answers reduced to their causes under 1.9 s of skew (10.5). |
| 125038 | 50 to 68 | 1 `availability` | Both other collectors were impaired, so the query ran to its 9 s deadline. The client gave up at 9.8 s. The responses around it took 9.09 to 9.78 s. Starvation is likely, but not shown. |
| 125047 | 67 to 77 | 8 `wrong-missing` | Product, known issue 5.5, as in seed 70544 of [fault-schedules-under-skew.md](fault-schedules-under-skew.md). Under 1.9 s of skew, a pause of all mirror ports passes for a capture filter, so partial answers name acknowledged time as `not_understood`. The oracle agrees with the cluster, and `9cb19daf` fails the seed likewise. |

To test the diagnosis of starvation, the five seeds with `availability` ran once more†, two at a time at a load of 35 to 44, and passed. They still count as failed.

## Upgrade from `43e9737f`

| Run | Load | Result |
|---|--:|---|
| `--seed 125048 --schedules 3 --faults rolling-restart,agent-kill --previous` | 48 to 68 | 3 of 3 passed: 516 segments, 6,196 traces and 20 bundles. |
| `operator_upgrade_load.py 125051 90` of the shared cases | 20 to 48 | No violation: 568 complete answers, 315 audited reads, 616 requests with revoked certificates of which none was served, and equal packet counts on a cluster restored from the archive. |

## The record of an outage

`check_promises.py`, without `--safety-only`, on the seeds 126000 to 126011: **11 of 12 passed**, at a load of 18 to 86. The first eight all drew the signalling application, so four more† were added, which drew random ones.

The first runs of 126002 and 126003 ended as `incomplete`, by an error of the harness. SeaweedFS names sockets in `/tmp` after its ports, so the two servers reached each other despite their network namespaces.
One never created its bucket. The other could not read what it had written, and the collectors rightly evicted nothing. Each seed now has its own ports, and both ran again†.
The counts include the first run of 126003, which had no other violation.

| Count | |
|--:|---|
| 5,696 | requests: 3,299 complete, 2,125 partial, 109 refused, 163 without a response |
| 3,433 | results compared with the capture files |
| 4,010 | results checked for the absence of acknowledged time |
| 2,304 | answers compared with an earlier complete one, and 2,803 traces by id |
| 73,493 | steps checked for label, order and evidence |
| 3.3 million | packets counted in the served segments |
| 0 of 506 | confident causes wrong |
| 1 of 687 | listed incidents that name a healthy host |
| 686 | ids opened; and 362 causes of findings, 248 pages, 2,142 visits and 114 bundles |
| 3,475 | answered queries found in the audit log; and 75 requests with a revoked certificate refused |
| 9.1 s | the longest request |

| Seed | Load | Violation | Trace |
|---|--:|---|---|
| 126003† | 35 to 86 | 1 `false-incident` | Product; a new condition of `incident-hosts`, without a test. While the archive was paused, only 3 held seconds were readable, which began 1.4 s into a switch's interruption. The partial result named the three faulty hosts, and also a healthy one as `stalled` at 0.909, from 10 inferred calls. With the archive, it named only the faulty ones. Offline, files that start at that instant and run to the end give another healthy host as `failing` at 0.96, also at `9cb19daf`. Files of only the 3 s give none, so this is the same kind of error, but no exact reproduction. |

## Before the freeze

**Seed 53504** of the schedules had failed under starvation. Its histories were gone, and nine more runs passed, so this rests on the first difference that the logs quote for each violation, and on the code.

| Violation | Trace |
|---|---|
| `wrong-answer`, `wrong-timeline` | Product, new: `stale-missing-detail`. A cached result is valid while its gaps keep their host, range and reason. The hole of a lost spool thus kept the detail `two or more collectors did not respond` after they were back. `TestCachedResultsStateTheCurrentDetailOfAMissingRange` shows that, and that all else equals a new engine's answer. No fix was tried: stored records hold their gaps, so it would have changed their format at the freeze. |
| `wrong-export` | Checker. A bundle has the detail of each read, and the checker removed the details of `not_flushed` ranges without merging them. A second reader found the correction weaker but justified: it normalizes all ranges, and so hides split, overlapping or unsorted ones. Merging only adjacent ranges whose details differ avoids that, but was written after the freeze. |
| `wrong-missing` | Starvation. A query of 9.1 s named `not_searched` time at its deadline, as P7 and P8 allow. |

**Seed 110902**, one of two on which the new rules were tried (the other was 110905), violated `wrong-inference`. Product, new: `capture-end`. While the archive was paused, a partial answer stated a blocked call as a `not_sent` gap, at 0.9984.
The call left its host 1.4 s later, after the sender's readable time had ended. Its type, components and blocked host were right. Files cut at that instant give the same, also at `9cb19daf`.
No fix was tried. `TestWriteThatLeavesInMissingTimeIsNotConfidentlyUnsent` shows it.
