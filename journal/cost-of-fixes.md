# What the fixes of solver revision 4 cost

`kilnsim bench --workload w --query-rate 100 --cold-queries 0` on a workload of `kilnsim simulate --hosts 30 --seed 9701`, on an otherwise idle
32-core AMD EPYC virtual machine. `170a731` and the code of `eae0608` ran alternately, three times each. Every run is listed, in order.

| measure | `170a731` | `eae0608` |
|---|---|---|
| Ingest, thousands of packets/s per collector core | 171, 184, 188 | 158, 169, 160 |
| Peak memory of a collector, MiB | 498, 457, 470 | 532, 531, 534 |
| Failure query, median ms | 6.4, 5.1, 5.9 | 5.1, 4.9, 5.1 |
| Failure query, p99 ms | 28.6, 12.0, 14.7 | 13.2, 12.8, 13.1 |
| 107 failure queries on files, CPU s | 5.41, 2.75, 3.21 | 3.25, 2.61, 3.18 |
| Window query, ms | 244, 135, 193 | 146, 124, 145 |

An import costs about 13% more processor time per packet, and a collector about 60 MiB more. Queries are within the noise, and both builds
scored the same. The workload uses the binary codec; the journal of bug 6.1 has the cost for HTTP. Live ingest was not timed.

## Live load

`kilnsim bench replay --history 60s --query-duration 20s --query-rate 30` on `simulate --hosts 200 --loop --duration 10s --seed 9703`, which is 497,000 messages/s, on the same kind of machine and in
three alternating runs.

| measure | `170a731` | `da9b3fa` |
|---|---|---|
| Cores without queries | 4.02, 3.97, 3.87 | 4.24, 3.90, 4.55 |
| Failure query, median ms | 18.8, 17.7, 18.5 | 16.8, 18.0, 17.8 |
| Failure query, p99 ms | 65, 41, 126 | 42, 44, 40 |
| Window query, median ms | 450, 243, 289 | 241, 232, 269 |
| Query for a failure as it happens, median ms | 1,348, 1,496, 1,435 | 1,885, 1,855, 1,882 |
| Largest collector, MiB | 3,417, 3,407, 3,363 | 3,408, 3,436, 3,428 |

A fresh failure is complete about 0.45 s later. The whole command took 190 s and 1,970 CPU s instead of 154 s and 1,090. That lies outside the measured phases, and was not traced; its comparison with
capture files reads longer files since bug 11.5.

**Live searches in a storm with tap loss.** Of eleven windows of 2 s on 12 hosts, all were complete after 5 to 8 s in `170a731`. Now four take about 40 s. Each has a call whose timeout its run decides, and
that run has a reply which may be lost or only late, so `explain` is partial for as long. Asking fewer runs freed only one of the four, and was not kept. The set-up of
`history-publish-rewrites-past-search` waits 30 s for such a search, and so fails for some phases of the wall clock.
A copy that fixes the phase of the replay and the window exits 1 on `170a731` and 0 now; an independent tester (a model) found it as strict.
The set-up of `partition-spooled-time-reported-as-lost` fails in about a quarter of its runs for a like reason: its last query comes while a reply that the tap missed may still be only late.
bug-lost-reply-is-awaited.md has since shortened most of these waits.

## Imports and queries at the end

The command of the first table, again in three alternating runs.

| measure | `170a731` | `d0a9827` |
|---|---|---|
| Ingest, thousands of packets/s per collector core | 169, 174, 172 | 133, 134, 137 |
| Peak memory of a collector, MiB | 496, 467, 480 | 452, 516, 460 |
| Failure query, median ms | 5.6, 5.7, 5.2 | 5.3, 5.8, 5.4 |
| Failure query, p99 ms | 12.7, 12.1, 14.7 | 12.9, 11.9, 12.2 |
| 107 failure queries on files, CPU s | 3.16, 2.93, 3.15 | 3.21, 3.09, 3.14 |
| Window query, ms | 182, 157, 137 | 189, 174, 154 |

An import now costs about 28% more processor time per packet. The baseline has no `--query-rate`, so these runs sent one query at a time.

| measure | `b682ab9` | `8554800` |
|---|---|---|
| Ingest, thousands of packets/s per collector core | 435, 438, 388 | 144, 141, 150 |
| Failure query, median ms | 10.0, 9.6, 9.3 | 4.1, 3.9, 4.4 |
| Failure query, p99 ms | 356, 290, 237 | 12.2, 13.2, 11.4 |
| 107 failure queries on files, CPU s | 18.7, 16.5, 16.0 | 5.4, 3.7, 5.6 |

## After the fixes of locks, bodies and lost replies

The command of the first table, in three alternating runs.

| measure | `170a731` | `329877f` |
|---|---|---|
| Ingest, thousands of packets/s per collector core | 168, 172, 158 | 91, 91, 89 |
| Peak memory of a collector, MiB | 501, 502, 474 | 667, 599, 562 |
| Failure query, median ms | 5.9, 5.5, 6.2 | 5.4, 6.0, 5.6 |
| Failure query, p99 ms | 12.5, 12.1, 12.4 | 14.8, 13.0, 13.3 |
| 107 failure queries on files, CPU s | 3.55, 2.98, 3.07 | 3.24, 3.60, 3.56 |
| Window query, ms | 185, 178, 151 | 161, 149, 149 |

A collector now spends about 85% more processor time per imported packet. That includes the derivation and indexing that overlap the import; the next section names the fixes.
On `full` and `storm` (seeds 9811 to 9818), the share of confident links fell from 68% to 56%, and none is wrong.

`TestAccuracyOfRealApplication` failed once, with a `stated-cause` of 92%, while other jobs loaded the machine. On six other recordings, the code before and after these fixes had the same scores, of 97.7% or more.
Recordings that were starved of processor time had 56% to 84% with both.

## Which fixes caused that

These runs had four cores of a machine at a load average of 20 to 120, so the builds ran at the same time or alternately. There `329877f` cost 8% to 27% more than `edaa869` in most runs of the first command.
The rise of 45% on 32 idle cores was not measured again. A bisection by processor time failed in the noise, so the causes come from profiles and from builds without one change.

| cost | fix | evidence | verdict |
|---|---|---|---|
| Most of the rise for an import | `eac06e2`, [no backlog is served from one copy](bug-backlog-served-from-one-copy.md) | the table below | A mistake, [corrected](bug-import-searches-each-copy.md) |
| About 5% for the derivation | none above 2% | `search` on the same files, mean user time of four runs: 1.14 s in `170a731`, 1.66 s in `edaa869`, 1.74 s in `329877f`, and eight commits between | Their price |
| One more tile of delay | `6b3d919`, [corrupt segments](bug-duplicated-and-corrupt-packets.md) | 43 of 48 observations awaited a third tile, instead of 7 | A mistake, [corrected](bug-hole-search-reads-next-tile.md) |
| Fewer confident links | `c18dcac`, [a holder before a lost request has at most 0.98](bug-lock-holder-races-losses-and-moves.md) | 70.2% in `edaa869` and in its parent, 61.7% from it on, and 70.2% again with `lostUseOdds` at 0 (signalling `full`, seeds 9811 and 9812, and `storm`, 9811) | Its price: it applies only if every tap missed a request that can have replaced the holder |

An import of 30 hosts at `--host-rate 300` into three collectors with `--presolve none`, whose index is built before repair has counted the copies:

| build | collectors' CPU s | TCP connections opened |
|---|---|---|
| `edaa869` | 2.50, 2.59, 2.74 | 181 to 183 |
| before the correction | 3.22, 3.24, 3.85 | 1,342 to 1,421 |
| the same without the check of `eac06e2` | 2.33, 2.44, 2.92 | 183 to 184 |
| with the correction | 2.43, 2.92, 3.04 | 250 to 270 |

The first command with `--on-demand` then gave 161, 202 and 197 thousand packets/s for `170a731`; 121, 153 and 176 for `edaa869`; 106, 127 and 136 before the correction; and 126, 128 and 155 with it.

## The final code

The command of the first table, in three alternating runs. The last two columns are another such series, without `--query-rate`, which the baseline lacks.

| measure | `170a731` | `33e633c` | `b682ab9` | `33e633c` |
|---|---|---|---|---|
| Ingest, thousands of packets/s per collector core | 162, 166, 159 | 115, 128, 124 | 341, 370, 364 | 89, 92, 135 |
| Peak memory of a collector, MiB | 487, 509, 522 | 482, 481, 509 | 446, 424, 518 | 474, 497, 505 |
| Failure query, median ms | 8.2, 6.0, 5.6 | 5.8, 5.8, 5.5 | 15.0, 11.4, 11.4 | 7.3, 8.3, 4.5 |
| Failure query, p99 ms | 34.4, 13.3, 11.7 | 12.9, 13.7, 13.0 | 369, 345, 382 | 17.0, 21.2, 12.5 |
| 107 failure queries on files, CPU s | 6.09, 3.14, 3.01 | 3.28, 3.66, 3.23 | 40.1, 22.4, 23.2 | 6.83, 6.45, 3.42 |
| Window query, ms | 285, 183, 154 | 194, 159, 144 | 593, 458, 484 | 271, 235, 151 |

An import costs about 30% more processor time per packet than in `170a731`. A series at `7a70eba` gave 52%: 134, 115 and 123 against 194, 184 and 187.

| `full` and `storm`, unused seeds 9841 to 9848, % | `170a731` | `33e633c` |
|---|--:|--:|
| `stated-cause` | 92.14 | 92.60 |
| `exact` | 46.05 | 46.09 |
| Confident causes | 71.12 | 68.63 |
| Of those, wrong | 0.14 | 0.11 |
| Confident links, none of them wrong | 67.06 | 60.00 |
