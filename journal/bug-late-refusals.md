# Bug 10.5: collectors spend 9 s on a query and then refuse it

[admission.md](admission.md) has since replaced the fix below, and [shedding.md](shedding.md) has the current figures.

**Found by** an independent tester (a model), who reproduced two limits that the documents stated.

**How it showed.** In a failure storm, a cluster of the recommended size refused 25 to 80 of 120 queries, most only after 9 s. With 1.9 s of clock skew, collectors on one core refused 38 to 76 of 120 fresh queries.

**Cause.** The passes fall behind, so each query solves its tiles again, and the gate admits more queries than can finish. Under skew, `startTimer` (internal/cluster/coordinator/abandonment.go) discards attempts
until 5 s, which leaves the last one 4 s. See failure-storms.md and skew-cost.md.

**Fix, in part** (internal/cluster/coordinator).
- Once 6 consecutive slow queries have timed out, only two run, and the others are refused after 0.5 s. The first answer ends that, and so does the absence of any query older than 3 s. A collector without timeouts refuses nothing by this rule.
- The only query in progress no longer waits for later watermarks after a slow attempt.
- A peer declines a forwarded query unless it expects to answer within the 2 s for which the sender waits.

In each row, both builds ran three collectors at the same time on the same cores, with 4 queries a second, at a load average of 29 to 42 on 32 cores.

| Load | Cores | Answered, before | After | Refused after 9 s, before | After |
|---|--:|--:|--:|--:|--:|
| Storm, 60 hosts, 180 queries | 4 | 37 | 65 | 130 | 82 |
| | 4 | 45 | 69 | 121 | 73 |
| | 3 | 20 | 9 | 147 | 105 |
| | 3 | 14 | 18 | 159 | 86 |
| Skew, 22 hosts, 200 queries | 2 | 151 | 152 | 49 | 48 |
| | 2 | 140 | 164 | 60 | 36 |

On separate cores the noise is larger than the effect: the same build answered 44 and 101 of 120 under skew, and two storms of 450 queries gave 396 and 318 before, and 408 and 175 after.

**Attempts that failed.** Concurrent queries share their tiles, and the passes take most of a saturated core, so fewer queries do not run much faster. Each figure is the answers to 120 queries under skew, beside those of the unchanged build on another core.

| Attempt | Result |
|---|---|
| Suspend the slow attempts beyond the measured throughput, and refuse them when 3 s remain (b5e17b8, undone) | 33 against 70, and 37 against 44. Of any number of queries behind a stall of over 6 s, only two were certain of an answer. |
| After a timeout, admit one query more than were answered in 9 s; abandon a last attempt that has unshared results | 22 against 45 |
| Round the watermarks to 2 s, so that last attempts share their results | 72 against 101: an earlier watermark leaves more to derive. |
| Wait for the watermarks until 2.5 s remain | 109 against 101, and 62 against 45, all `complete`; with the next row 95 against 86, and 33 against 49. It adds 1.5 s to each. Within the noise, so not kept. |
| Subtract a pass's wait for skewed peers from its lag | 95 against 84, and 33 against 53, both with the previous row |

**Cost.** With half a core for each collector in a storm, one of two runs answered fewer queries.

**Tests.** `TestSustainedOverloadRefusesEarlyAndEnds` uses a simulated clock. `TestQueriesThatAwaitOneStallAreAllAnswered`, `TestQueriesThatCanFinishAreAnsweredBesideTimeouts` and
`TestPeerDeclinesAQueryThatItWouldAnswerAfterTheSenderHasLeft` fail on b5e17b8. `TestFreshQueryThatFitsItsTimeoutIsAnswered` was an allowed failure.

**Open.** Nothing predicts the cost of one query, so an overload still begins with timeouts, and has them for as long as some queries finish. `TestQueriesBeyondTheCapacityAreRefusedEarly` is an expected failure, with
the limits that only b5e17b8 met, and `TestOverloadRefusesNoQueryAtItsTimeout` is an allowed one.

## Later fixes lowered the capacity in a storm

Refusals of 120 queries, on four cores that other jobs shared. The later build is `9e3133b`, less a few concurrent commits.

| Run | `edaa869` | Later |
|---|--:|--:|
| `known-04`, alternately | 0, 0 | 30, 0 |
| Its skipped tiles | 184, 1,104 | 5,240, 2,600 |
| `known-06`, one run each | 3 | 12 |
| A storm of 24 hosts, both builds at once, 87 CPU s each | 0 | 78 |

With far fewer cores than they need, `edaa869` and `f3b2e3c` did not differ: 93 and 91 refusals in a storm, and 8 each under skew.

**Cause.** The admission is unchanged. In the profile of the last row, the [proof that a reply was lost](bug-lost-reply-is-awaited.md) (`c7ee0d8` and `952911c`; `isReplySent`) takes 6.1 of 40 s, and `hasSurplusCall` (`bce02a3`) at least
1.4 s more. For each call, and again at each later attempt, the proof listed and counted up to 40 s of the connection, which is long for a hot key.

**Fix, in part.** The count of a connection in a range of tiles is a cached stage (`observe/connectionsummary.go`), which all calls and attempts with that range share. It reads the same observations as before.
Like every stage, it counts against the size of the cache and is invalid after a late upload.

One run of 120 queries each, one after another, at load averages of 20 to 47:

| Run | `052f723` | With the fix |
|---|--:|--:|
| Storm of 24 hosts: profile time in the two functions | 22.7 of 69.6 s | 10.5 of 62.9 s |
| Its refusals and skipped tiles | 3 and 336 | 0 and 0 |
| `known-04`: refusals and skipped tiles | 16 and 6,528 | 3 and 2,104 |
| `known-06`: refusals | 15 | 10, so it still fails |

Both controls pass. On files of `storm`, `loss`, `long-activations` and `full`, `explain` and `search` print the same bytes as before. For each of 173,732 calls of `storm` and `loss`, the reply, the missing
ranges and the recorded inputs are the same too, as they are before a late upload of one tile of each host.

**Tests.** `TestLostRepliesOfOneTileShareOneCountOfTheirConnection` counts 12 reads of the history without the fix, and 1 with it. `TestConnectionHashCollisionChangesNoReply` and
`TestLateUploadInvalidatesTheCountOfAConnection` guard the cache.

**Open.** Ranges that overlap but differ are still counted separately, and a third of the remaining time restores observations from their deltas. So a storm still costs more than at `edaa869`.
A shorter history would be cheaper, but changes which losses are proved.

At `33e633c`, `known-04` passes alone, with 1 refusal, and has 92 beside nine other cases. `known-06` fails, alone with 83 refusals. Run at the same time on separate cores, it has 16 in `170a731`, 23 in `f3b2e3c`
and 27 in `33e633c`, so that case is no better than in the release.

## Rows 5, 20 to 23 and 33 on one machine

Other jobs shared the machine, except in the first two rows. None of this has the scale of 600 hosts at which the rows were seen.

| Row | Run | Result |
|---|---|---|
| 5, collapse without a fault | `bench replay`, 200 hosts, three runs | None of 1,839 failure queries was refused. |
| 21, slow windows | The same runs | None of 63 was refused; the slowest took 362 ms. |
| 20, absent agents | 50 of 150 absent, ten cores for everything | None of 640 queries was refused. Failure queries had a p99 of 1.25 s. |
| 22 and 23, index and passes after a restart | 90 hosts, three collectors of two cores, all killed for 60 s | All 600 queries after the restart were complete, within 0.26 s. 72 tiles were skipped, none after 18 s. `search --since 1m` was `not_indexed` at 12 and 30 s, and not from 49 s on; it stayed `not_flushed` for a few ranges. |
| 33, 12 collectors and 60 agents | `faults --faults none`, seeds 91100 and 91101 | On four cores it still shows: 9 violations of `availability` and 3 of `query-time` in 481 queries, and no wrong answer. That is the open part of this bug. On eight cores the first seed passed; the second was stopped before its end. |
