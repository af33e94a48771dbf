# The independent check after the redesign

Since `90afa06`, derived records replaced the run cache, and query execution, expiry, the search index and peer calls were rebuilt.
A model that wrote none of that ran the fault schedules on it, and read the changes of the harness. All runs were on one 32-core AMD EPYC
virtual machine that other work kept at a load average of 3 to 110. No limit, timing, workload or seed was changed.

## Runs

Fresh seeds, each run once:

| commit | seeds | passed | failed |
|---|---|--:|---|
| `99b0c46` | 5001 to 5074 | 70 of 74 | 5014, 5016, 5038, 5057 |
| `7effda3`, `34e5122`, `5d149f3` | 5075 to 5185 | 111 of 111 | |
| `c85761f` | 5186 to 5222 | 37 of 37 | |
| `eaa30a6` | 5223 to 5259 | 34 of 37 | 5224, 5243, 5246 |
| `67efeb7` | 5260 to 5333 | 72 of 74 | 5272, 5332 |

On the last of those commits, seed 7001 also passed with each of the
five upgrades and with `derived-damage` alone.

The 13 seeds of the earlier known failures were 1, 31, 89, 286, 317, 319, 329, 346, 483, 507, 1023, 1073 and 2086. They draw the same
faults as before, since the one new draw comes last in its random stream; some now get `derived-damage` as well.

| commit | seeds | passed | failed |
|---|---|--:|---|
| `99b0c46` | the 13 | 7 of 13 | `availability`: 31, 286, 319, 346, 507. `wrong-missing`: 329. |
| `582e798` | those six, 5014, 5016, 5038, 5057 | 8 of 10 | `availability`: 286, 319 |
| `f537622` | the 13, 3053, 5038, 9054 | 14 of 16 | `availability`: 31. `wrong-missing`: 9054. |
| `eaa30a6`, idle machine | 31, 286, 319 | 1 of 3 | `wrong-missing`: 31, 286 |

Seeds 507 and 319 also passed once each on builds with a profiler. On `fdb923b`, seeds 6001 to 6003 passed with each of the five
upgrades from `90afa06` (15 of 15), and with `derived-damage` alone (3 of 3). The balance run was on `5d149f3`: 60 hosts for 64 s on 12
collectors, the busiest host at 14 times the mean bytes, the busiest collector at 1.14 times the mean.

On the same seeds, `other-model-records` was caught in 1 of 3 schedules, `damaged-records` in 2 of 3, and each of the other eight mutants in 3 of 3.

## Defects that were fixed

| seed | failure | cause | fix |
|---|---|---|---|
| 5016 | Two live answers were `complete` and empty, and the oracle's `partial`. | Selection reported `clock_skew`, whose verdict later tiles can change, but not the unflushed time on which the verdict depended. | `582e798` |
| 5014 | HTTP 500 during a restart of all collectors. | A tile's messages and its pairing came from before and after a range became unavailable. | `1d1f5b9`, `582e798` |
| 5057 | An error for a query after the run, and the same panic offline. | The solver appended a state without its hash. With spare capacity it would have read a stale hash. | `ca69f11` |

## False alarms

Each was proved by reproducing the answer's bytes offline. The checker excuses these cases on equal bytes only.

| seed | cause | fix |
|---|---|---|
| 329 | The checker assumed that a host which the answer does not name had been read up to all that it sent. A search of 81 combinations of watermarks showed that one such host's was 0.5 s earlier. | `c7c34fc`, `895e6e4` |
| 9054 | The checker masked an `unavailable` range as `not_flushed`. It then merged with an irrelevant 10 ms, which the engine otherwise drops. | `eaa30a6` |

The author of this check wrote `eaa30a6`, so it needs another reader. `short-missing` was still caught in 3 of 3 schedules after it.

## Failures that remain

[A later entry](awaited-coverage.md) has their fixes. No rule was relaxed for any.

- **Stored time named `not_flushed`** (5224, 5243, 5272, 5332, 31, 286). `c85761f` extends a transient range back to a tile whose sign of a wrong filter is
  undecided. Skew gives the same sign. The oracle had the same bytes as 5224 under its watermarks, so only the reason is wrong; the others have the same symptom. Before that commit,
  such a query could be `complete` with a wrong filter, which is worse. The fix is a reason of its own, or naming only the awaited range.
- **Refusals after 9 s under skew** (31, 286, 319, 346, 507, 5038). They need both skew and a shortage of processor time. No schedule without skew
  had one under the same load. Seeds 286 and 319 failed while tasks waited for a core 53 to 59% of the time (`/proc/pressure/cpu`), and 31 at 29 to 41%.
  Below 2%, the longest queries of 31, 286 and 319 took 3.2, 5.0 and 3.0 s. In a profile of 507 the collectors used a fifth of a core each: the skew test
  makes serial round trips, and each waits for the scheduler.
- **An acknowledged range named `not_captured`** (5246). A paused agent's empty segment of 1 s straddled the start of a second agent's epoch, and
  was acknowledged because it owned the first 250 ms. The second agent owned the rest, and had started to capture 0.2 s into it. `lost-segment` allows
  for that, but the oracle fills the range from the first agent.
- **An interrupted capture** looks like an idle host until it resumes. The author of that code reported it; no schedule injects it.

## The harness since `90afa06`

Most of the difference is renamed packages and wrapped lines. No time limit, memory limit, query rate, workload or fault duration changed.

| change | verdict |
|---|---|
| The exemption for `not_flushed` | Bounded. Before, all time after a host's last segment was unchecked if it flushed during the query. Now a range is excused only if the oracle does not need it under a watermark that the query can have had. The first form let a tail start at a hole below the watermark, and the second tried watermarks of any age; both were tightened on request. |
| No mutant tested that rule. | `short-missing` was added. |
| `expired` may never name acknowledged data, and `not_understood` does not count as naming an unsent range. | Stricter. |
| `not_understood` may name acknowledged data near a skew above 2 s. | As for `clock_skew`. Final answers are still compared in every byte. |
| The `detail` of a `not_flushed` range is removed before the comparison. | As strict: the field is new, and the oracle has no agents. No schedule checks its text. |
| `derived-damage` follows the late fault in a third of the schedules. | Stricter. It replaces no fault, and the restarts keep caches from hiding the damage. |
| Four mutants of records replace two of the run cache. | Stricter. |
| The second model is published for all time explicitly. | The same test; the default changed. No schedule has a model that applies from a later time. |
| The scorer allows either host within 0.5 s of a move. | The same here, since the workloads have no moves. |
| The scorer skips the uniqueness and capture checks of a step for a failed connection. | Weaker for that kind of step: a duplicate would pass `trace-invariant`. |

## Promises that no schedule tests

Each of P1 to P8 has a rule. These parts have none:

- Detection of traffic that is not understood. The taps are always right, so only false reports are caught.
- A list in `--server`, expiry and `epoch remove`. Other tests cover them, without the faults of a schedule.
- P5 beyond the scorer's invariants. The oracle shares the solver with the collectors.
- `balance` needs a minute of capture, so the default schedules skip it.
- Clock steps and real power losses need separate machines, which this check did not use.

# The check after the second round

Another model, which wrote none of the code that it checked, on the same machine at a load average of 20 to 90.

## The four changes of the checker

They are listed in [awaited-coverage.md](awaited-coverage.md#a-segment-across-a-takeover).

| change | verdict |
|---|---|
| `partly_owned` | Weaker. Any overlapping segment of another epoch excused the time, even a rejected one. If both agents were refused and nobody served it, `wrong-missing` used to fail and now nothing did. `lost-segment` now fails. |
| `not_understood` near a paused mirror | As strict. It needs the new fault, its host and its time, and the bytes are still compared. No rule requires that a pause is named. |
| Downtime that is on a disk and was never acknowledged | As strict. The range comes from the agent's own segment, and captured segments had the same treatment. |
| A mask hides downtime | Weaker. An answer that named acknowledged downtime as `not_flushed` hid it from the oracle, which then needed fewer ranges. Such downtime is no longer masked. |

The two tightenings were written by this reader. `short-missing` was caught in 2 of 3 schedules after them.

## Wrong answers that were fixed

**A filter on every host.** `kilnsim simulate --hosts 24 --seed 9611` with 16 mistakes of tap or description, and 221 queries by type,
component, host and `--failures`, each compared with the clean answer. Complete answers that were empty or different:

| every tap lacks | `0bc4870`, of 91 by component or failures | `a807517`, of the same | now, of 209 without `--host` | now, of 12 with it |
|---|--:|--:|--:|--:|
| TCP | 0 | 20 | 0 | 10 |
| port 7002 | 0 | 2 | 0 | 0 |
| port 7000 | 31 | 31 | 0 | 1 |

`84abe2d` dropped what distant hosts did not understand, but only 3 of 24 hosts showed that TCP was absent. The signs of such a filter now count
in every query of all hosts. An answer can still turn from complete to partial if all hosts with a sign are distant and not flushed; awaiting them would
make every query partial while any agent is silent. The exclusion of a tile by its tap (`37b55f1`) gave no wrong answer.

Port 7000 carried the triggers of every handler with a required call, so no sign existed. A handler that makes its first calls successfully for 100 ms,
without a trigger or an unpaired reply in the tile, is now one. Requiring that its component serves no call at all failed, since probes used another port.
In all scenarios at seed 9632 only `controller-death` and `failover` had partial answers, as many as before.

A query with `--host` reads too few hosts to see these signs. That is still a wrong answer.

**Records of another format.** The stores were keyed by format, but the call for a tile named only the model version. An owner of an older build returned its own
encoding, and the entropy decoder accepts most bytes. Records, exchanges and job outputs now carry their variant in the version of their inputs, and search calls name
their format. `TestDerivedDataChangesOnlyWithItsVariant` pins the bytes of every column, of exchanges and of search entries and blocks; it failed for a planted change of one
adaptive model, which the golden answers did not notice. Six schedules with `--previous` of `c9e6104` passed; they were not run before the fix.

**A guessed sender.** With HTTP cut at 96 bytes, a call that no run explained went to the first component with that peer, whose class never sends it (1 violation
in 391 answers). The guess now prefers a class that does: 0 violations at five lengths from 80 to 104.

## False alarm

A live recording of 24 machines gave 814 `observed_not_captured`. A separate parser found each of those 765 messages in the capture files, at every tap that its evidence names;
for TCP it also compared the type, the sender and the receiver. The recording's truth lists only the traces of the answers that were given then. The scorer was not changed.

## Runs

Fresh seeds, each run once. The promises are the rows of [Guarantees](../docs/guarantees.md); those under "Promises that no schedule tests" above are unchanged.

| commit | seeds | passed |
|---|---|--:|
| `00a81ca` | 9701 to 9738 | 38 of 38 |
| `778cdb8` | 9801 to 9876, the figures of Guarantees | 76 of 76 |
| `778cdb8`, all processes on two cores that other work also used | 9911 to 9918 | 8 of 8 |
| `4df2ea2` with the tagged exchanges, load average above 70 | 9931 to 9968 | 37 of 38: 9951 had three refusals after 9 s under 1.9 s of skew |
| The code of `ee04fbd` | 9971 to 9978 | 8 of 8 |
| `a807517`; `778cdb8` | 9601; 9901, with each of the five upgrades from `90afa06` | 10 of 10 |

On seeds 9751 to 9753, `unversioned-records` was caught in 3 schedules, and `stale-records` and `damaged-records` in 1 each. `other-model-records` was caught in none, because the
fixtures' two models also differ in the key of their deltas. Without that part of the key too, it was caught in 3.

## Seed 507

It broke `wrong-missing` in 3 of 4 runs: a tile 1.5 s after all mirrors had paused was `not_understood`, for an absent required call. The sign counted activations whose
replies were recovered, although recovery supplies only some peers' traffic. It now counts captured replies, and the seed passed 4 of 4 runs.
That tile lies 1.9 s, the skew, after a part of the pause. So the messages were probably recovered at the skewed peer's time instead of the host's. That was not examined.

# The check of outages, zones and the archive

A third model, which wrote no product code. The fault schedules have no application outage, incidents, cause-only query, mirror port, archive or audit log, so
`tests/promises/check_promises.py BINARIES SEED...` checks those from outside. It shares no code with the product; its oracles are `kilntrace` on the capture files, and `kilnsim score` on the ground truth.
Each run had two cores, or a share of four, on a busy 32-core virtual machine.

A seed draws one of seven outages on 12 hosts, a tap for each host or for four, imports or live agents beside tcpdump, two centres with a tiebreaker or three zones, and half of the time an archive.
Eight requests a second go to random collectors. During ingest a zone is lost, cut off or paused, the tiebreaker is lost, or all collectors are killed. Then a zone is lost with its disks, and replaced.
An archive is paused or damaged during ingest and again after the eviction, and a new cluster then starts on it. With `--previous`, the fault is an upgrade.

## Promises and their rules

| promise | rule |
|---|---|
| P1, P2; no acknowledged segment is lost with a centre | `lost-segment`: no result lacks captured time once the agents have their acknowledgements. After an upgrade, queries for every message equal tcpdump's files. |
| P3 to P6, in partial answers too; confident causes are right | `trace-invariant`, `wrong-inference`; with imports only |
| P7 for `explain`, `--cause-only`, `search` and `incidents`; behind a mirror port; from the archive; on a cluster restored from it | `wrong-explain`, `wrong-cause-only`, `wrong-search`, `wrong-incidents` |
| P8; queries resume within 10 s of the loss of a centre | `query-time`, `availability`, `deadline`, `wrong-missing` |
| A cause-only answer has the ids and causes of the whole one | `cause-only-differs` |
| An incident names a faulty host | `false-incident` |
| Three copies return; ingest continues while the archive fails; nothing leaves the collectors before its copy is verified | `incomplete`, `lost-segment` |
| Holds survive a zone, an upgrade and a restore; bundles verify, those of earlier releases too | `lost-hold`, `wrong-export` |
| A revocation applies within 5 s, on open connections and on replaced collectors; each answered query is in the audit log | `revocation`, `audit` |

Not checked here: the 2 s until acknowledgements resume, that every fault gets an incident, and within 30 s; a full archive, its expiry, and two running clusters on one; alerts, pages, and all figures of scale.

## Runs

| commit | run | passed |
|---|---|---|
| `aa0e7a9b` | seeds 71017, 71032, 71034 to 71039, 71054 to 71061 | 10 of 16 |
| `1ac2a7a0` | `kilnsim faults` on three outage workloads, half with `zone-loss`; seeds 71101 to 71106 | 5 of 6 |
| `1ac2a7a0`, `90c2eb70` | upgrades under load from `0770c182`, `170a731` and `90afa06`, with a spooled backlog; seeds 71041 to 71047, 71201 to 71205 | 7 of 7 |
| `f50a1229` | both demos on a fresh clone, and from the unpacked release archive | 4 of 4 |
| `5f4e611e` | `run-cases`, eight at a time on four cores | 152 of 164 |
| `90c2eb70` | the 129 cases that take up to 45 s | 119 of 129 |
| `90c2eb70` | `kilnsim faults --previous`, five schedules from the three releases; seed 71200 | 5 of 5 |
| `90c2eb70` | seeds 71039 and 71057 again, after the last correction of the check, beside other runs | 1 of 2: 71057 had 29 refusals after 9 s |
| `a17c3b91` | seeds 71070 to 71072, 71080 to 71082, and 71057 again | 5 of 7: 71057 had 2 such refusals. In 71070, two of 16 confident causes, offline too, blame an unsent call where a hidden call of the same handler had stalled. |

The 16 seeds of the first row recorded 7,027 queries, searches and lists of incidents. 4,530 were compared with the capture files, and 1,046 distinct answers with the ground truth. The longest took 9.1 s.
No segment, hold or audit record was lost, none of 92 requests with a revoked certificate was served, and 144 bundles verified. Six seeds failed:

| seeds | rule | what happened |
|---|---|---|
| 71032, 71058 | `false-incident` | A partial result named a healthy host as `stalled` at 0.96 and 0.98, while that host's capture was among its missing ranges. Four of 948 incidents. Not checked again. |
| 71036 | `wrong-inference` | Two of 22 confident causes, offline too, name the unsent call below a hidden call that timed out. The truth takes the timeout as the origin. Not fixed. |
| 71035, 71038, 71039 | `deadline` | 12 queries were refused after 9 s, nearly all with empty caches, while five processes shared two cores. P8 allows that under overload; that it was overload is inferred from the growing waits. |

## Defects that it found

| seed | defect | state |
|---|---|---|
| 71004 | A complete result named a healthy callee as `stalled`, for datagrams that their sender's interrupted link had lost. | Fixed in `d62a0ca2` |
| 71017 | No bundle could be exported while a centre was lost. | Fixed in `7c38c286`; the seed passes |
| 71032 | A query ended with status 503 after 10.8 s when the majority was lost. | Changed in `f813def3`; not repeated |
| 71012, 71014 | During slow imports, queries were refused instead of partial, and a search that was being rebuilt called stored time lost. | Changed in `619a0eaf` and `bb747984`; not seen in the 16 later seeds |

## Mistakes of the check

| seed | false alarm | correction |
|---|---|---|
| 71012, 71014 | A partial answer from files names the rotated files around a hole, and a cluster's does not. | That `detail` is removed. |
| 71001 | A live search is partial where one of files is complete, since the time after a stopped agent is `not_flushed`. | Such a result is not compared. |
| 71022 | A missing range ended 2 ms into the span, before the host's first packet. | The span starts at the latest first packet. |
| 71032 | A centre was lost before the replaced tiebreaker had its vote, which is two faults. | The schedule waits for the vote. |
| 71035 | An object that was put back stayed absent for the 10 s of a cached listing. | The schedule waits that long. |
| 71039 | The agents covered 2 s more than tcpdump's files, which turned some `timeout` findings into possible `unanswered` ones. Files with that tail gave the cluster's findings. | One frame ends both captures. |

It also took every refusal for overload as a violation at first. It now counts those of the phases with a fixed rate.

## The cases that fail

| cases | why |
|---|---|
| `query-search-cause-of-refused-connection`, `query-trace-ids-across-model-publication`, `engine-unmodeled-step-under-another-component`, `history-lost-reply-depends-on-distant-time` | They need the workloads of their seeds, and hold with the simulator of `0770c182`. |
| `operator-cluster-of-two-does-not-recover`, `query-search-complete-before-stopped-finding`, `engine-corrupt-datagram-fails-query` | They demand behaviour that was changed: two voters do not recover alone, a live stop is partial for 40 s, and a datagram that differs between taps makes the answer partial. |
| `known-52` | It fails on `0770c182` too. |
| `known-04`, `known-06`, `known-19`, `known-10` | They measure time, and had a fraction of a core. The first three are known to fail on a busy machine. |

Since `5eace335`, cases that upgrade from `90afa06` one collector at a time fail in their set-up too. The three that use an earlier release hold on `a17c3b91` with `0770c182` in its place.

## Changes of tests and checkers

| change | verdict |
|---|---|
| `8b0f3f3e`, a stored recording of the real application | Higher floors. The new recording checked fewer queries, until `09fd96e4`. |
| `1ac2a7a0`, `ff65690e`, `b8ecbb97`, `6b369942`, `1c229cb8`, `b867965b` | Stricter. |
| `05a6e080`, `6fadc41c` | The truth and the test were wrong. As strict otherwise. |
| `5ca9caec` | Weaker: only some tests of `internal/search` run with `-race`. |
| A skew below the limit, named beside a paused mirror port | A new exception, for one detail on the paused host. |
| `aa0e7a9b` | Accepted for watermarks and timelines. Weaker for complete answers and exports, which may now equal an earlier state of the imports, although no seed needed that. |

## After the last fixes

| commit | run | passed |
|---|---|---|
| `9e2f2e7e` | `kilnsim faults`, seeds 53100 to 53147 | 48 of 48 |
| `9e2f2e7e`, `c5bb9637` | this check, seeds 53200 to 53207 | 7 of 8 |
| `cb2d95ff` | seed 53206 again after [its fix](archive.md#held-time-in-a-damaged-object); 53210, 53211, 53214 | 4 of 4 |
| `c5bb9637` | upgrades under load from the three releases | 8 of 8 |
| `c5bb9637` | `kilnsim faults` on outage workloads, seeds 53401 to 53406 | 4 of 6 |
| `9e2f2e7e`, `c5bb9637` | `run-cases`, six at a time on four cores | 150 of 164 |
| `f946c4bb` | `kilnsim faults`, seeds 53500 to 53547, six at a time on twelve cores | 46 of 48 |

No run lost an acknowledged segment from the collectors. The record is not free of violations:

| seed | rule | what happened |
|---|---|---|
| 53401, 53402 | `wrong-missing` | `false-skew`: a link interruption is named `clock_skew`, on files too. Not fixed. |
| 53504 | `wrong-answer`, `wrong-export`, `wrong-timeline` | After a lost spool, a killed majority and a skew of 2.5 s, a range is `unavailable` where the oracle has `not_flushed`. That is the first difference in each of the nine quoted violations of 44. Not traced further (`missing-reason`). |
| 53532 | `wrong-missing` | One tile is named `clock_skew` under a skew of 1.9 s. Not traced. |

The 14 cases are those of the table above without `known-10`, and three that upgrade from `90afa06` one collector at a time. `known-04` and `known-06` refused 68 and 65 of 120 queries, on shared cores.
The checker's view of downtime after a takeover (`f946c4bb`) had a second reader, who accepted it: it still needs exact bytes.
