# Second readings of the tests since `9cb19daf`

A model that wrote none of these changes compared each changed test and checker with its old form, up to `9505b1a3`. The last two rows are earlier changes that had no second reading.

| test | change | verdict | reason, and what it can hide |
|---|---|---|---|
| Fault checker, `reduced.go` | An answer of solver revision 5 or earlier may name only the tile of an omitted run | weaker; justified | That release names no more. Planted answers show that revision 6 must still name the whole run, and revision 5 its tile |
| Fault checker, `exports.go` | Unflushed ranges of a bundle lose their detail, and are merged | weaker; justified | The missing time and its reasons are compared as before. It hides unsorted, overlapping or split ranges in a bundle |
| Fault checker, `dependencies.go`; scorer, unexpanded steps | Fewer excuses | stricter | |
| Promises, `FILE_DETAIL` | Removes only the file names, instead of the whole detail | stricter | The old pattern matched nothing |
| Promises, waits | 60 s to 180 s, and 120 s to 300 s for an agent, in every mode | **weaker; restored** | It hid a collector that needs minutes to become ready, and such a fault excused refusals for as long. Only `--safety-only` now waits longer |
| Promises, `model publish` | Exit status 3 passes; votes are awaited instead of 3 s | weaker; harmless | Every later answer needs that model |
| Promises, overload, incidents, confident causes, repair, S3 | Fewer excuses, shorter limits | stricter | A failed export has another rule's name, and still fails |
| Promises, `--safety-only` in CI | New | **narrow** | All three seeds are `host-death`: in a run of the three, none of 1,093 answers of `explain` was `complete`. Final partial ones are compared byte for byte. The seeds are those that passed; 110028, with a wrong confident ancestor, is in no test. Any HTTP error or failed export is only printed |
| Wire oracle | Narrower excuses by a missing range, a deadline or a tap's outage | stricter | No condition gained an excuse |
| Wire corpora | `failing.corpus` lists each violation; 15 more regressions | stricter | The 31 old rows also pass with the old corpus. Two new rows accept any violation of another class |
| Mutant `rasta-accepts-rejected` | Another pattern | stricter | The old one no longer matched |
| RestorationIsTheUnionOfGeneratedHistories | Order of publication within trials and within the others | weaker; justified | One order was the bug. It takes `IsTrial` from the product, and checks it only for the first and the last cluster, so it hides a trial that is missed, or a false one between them. Two table tests have those |
| decode, `known_issues_test.go` | Two expected failures deleted, one added | as strict | The old single ticket, with its delay of 700 ms, passes. The resumed session is a row of the table test. That row lacks a joined flight; see the next but one |
| decode, `real_clients_test.go` | 120 ms instead of 20 ms after a cut are excused | as strict | Only for the two new JDK recordings |
| GeneratedTLSConnection, `isUndecidable` | Left out 523 of 4,000 connections | **unmarked; now marked** | 330 of them are misread, and 260 without a doubt in the decoder. In 235 an abort reads as a reply, and in 11 the only reply is lost. They are now an expected failure of `tls-tickets`, bounded at 260 |
| tests/kilnsim | A bound for each known miss; two more outages | stricter | No floor, ceiling or seed changed. The four new misses belong to the new outages |
| tests/simulation | Availability is required; answers are compared with the workload's packets | stricter | Same seeds and faults |
| FaultSchedulesLoseNothing | The successor also expires | stricter | A seed takes 54 s of one core with `-race`, so a saturated machine could reach the timeout of its subprocess, which was 3 minutes at this reading |
| Observations under skew, tap loss, overtaken packets, search against `explain` | Fewer exemptions | stricter | The remaining ones are named by case |
| Seven former expected failures (early replies, mirror outages, full disk, queried deltas, lost datagrams, one connection, gRPC spans) | The mark is removed | stricter | Same inputs, and the same or more assertions |
| `open_cases_test.go` | Three fixed scripts removed | as strict | They were allowed failures. Each has a Go test |
| `derived-digests.json` | Recorded again | as strict | The variants of the records were raised |
| ingest, `speed_test.go` at `e66ddeab` | The table of speeds is restored for the new measure | as strict | `beyond its cores` replaces `saturated`, and a steady load with 8% of noise must move no host, which replaces `within tolerance`. No row has a collector with faster cores than its peers |
| `4223a957` | Sparse refusals need an earlier success in the window; no existing test changed | **the product is weaker** | A rarely called component that has failed every call since before the window is no incident. The rule was added for one case, whose incident was arguably true, and its test expects that silence |

## Intermittent failures

The new tests were read for a dependence on wall time, scheduling or map order. Those with a cluster, a scheduler or a cache were repeated 5 to 40 times on a busy machine, most with `GOMAXPROCS` 1 and 32, and none failed.
The archive's four schedules ran twice, and the three seeds of the promises in CI three times, one at a time. All passed.
