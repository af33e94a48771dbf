# Failures that were recorded without a case

The rows are those of `cases/round3/journal-list.md` in the shared data. No earlier journal file settled one by its number.

*Schedules* are runs of `kilnsim faults` on real processes, on a busy machine: seeds 7001 and 7002 with the named faults, or the old seed. All 23 before row 62 passed. An old seed now draws other
faults than it did, so its pass does not repeat the old run. The named tests were run again, and pass. No new broken promise was found, but two schedules say little about a rare failure.

| Row | Subject | Tried | Outcome |
|--:|---|---|---|
| 16 | A query by type skips one diagnosis | `TestTapExcludesNoCapturedMessage` | No new attempt with a faulty tap. Stays documented. |
| 24 | Two copies for long after a disk loss | `empty-disk` | Passed at small scale; full retention was not tried. A loss needs a second disk, which P1 excludes. Repair that stopped is [fixed](bug-failed-disk.md). |
| 25 | Records of another build | `rolling-restart` from `170a731`; `TestRecordOfAnOwnerWithAnotherFormatIsRecomputed` | Not reproduced. Safety still rests on raising the variant. |
| 26 | A complete, empty answer under skew | Seed 1073, with 2.5 s of skew | Not reproduced; the cause is unconfirmed. |
| 27 | One message in two traces | Seed 1186; `broken-link,partition` | Not reproduced. Its suspected cause, two states of the coverage, is [fixed](bug-partial-answer-mixes-coverage.md). |
| 28 | A partial answer names too little | Seeds 3053 and 1186 | Not reproduced; the cause is unknown. |
| 29 | A panic at the expiry frontier | `expiry`; `TestComputationThatFailsDuringAnExpiryIsRepeated` | Not reproduced. The schedules expire data after the load, not under it. |
| 30 | `not_indexed` without a fault | Seed 215 | Not reproduced; the cause is unknown. Such a result is partial, as S2 allows. |
| 31 | A slow election refuses queries | Seed 89; `leader-kill,model-publication` | Not reproduced; the latter two refused no query. |
| 32 | An acknowledgement after over 1 s | `empty-disk`; `leader-kill` | Not reproduced: at most 0.44 s in four deaths. |
| 37 | Changes lost with the catalog | `TestCatalogIsRecoveredFromOneDisk` | Not preventable with a majority quorum: the survivor's disk is the same whether or not the lost majority had accepted a further change. C7 and E3 exclude it. |
| 38 | Packets of contested time | `duplicate-agent`; `agent-takeover`; `TestRejectedSegmentsSurviveATransientArchiveError` | No loss. Discarding above `--spool-size` was not run; G6 states it, and it keeps the agent's disk bound. |
| 40 | Unacknowledged packets | `lost-spool,agent-kill`; `full-spool`; `TestEveryTileThatMayLackAPacketHasADropCount` | No unnamed loss. No copy of such packets exists. Uncounted drops are [fixed](bug-packets-absent-from-covered-segments.md). The kernel drop with room left was not tried. |
| 48 | An import changes a complete answer | Read only | P7 is about equal captures, and an import changes them. Stays documented. |
| 56 | `model check` misses or invents findings | `--strict` on random `storm` and `stale-model`, seeds 8, 7001 and 7002, 12 hosts | Each stale model fails. No storm has a finding of unexplained traffic, but each fails on one or two delays whose median is 1.7 to 2.6 times the profiled one, which is the documented test. The 40% threshold is unchanged. |
| 57 | An agent keeps a wrong clock | `TestLargeClockStepsLoseNoPacket`, `TestTimeThatAClockPassedTwiceIsMissingButKeepsItsFrames` | No loss with simulated clocks. A real step was not tried, since the machine's clock must not be changed. |
| 59 | Memory outside `--cache-size` | `TestEvictedModelsAreReleased` | The unbounded parts are [fixed](bug-unbounded-memory.md). Solver indexes and the catalog's models stay uncounted; no large site was run. |
| 62 | Answers after a power loss under load | `power-loss-all`: two small schedules, and two with 14 hosts of 1,270 messages a second | No violation; 343 complete answers equal the oracle's. 600 hosts were not tried on the shared machine. |
| 64 | Mutants survive | Seeds 9751 to 9753, with and without each mutant | `stale-records` was caught in 3 schedules, `damaged-records` and `short-missing` in 2; all 9 controls passed. Unit tests catch each: `TestRecordsFollowTheCoverage`, `TestBitFlipLosesAtMostOneRecord`, and now `TestAnswerSaysWhetherAnAgentIsLateOrSilent`. |
| 65 | The accuracy gate allows errors | Random `stale-model`, `loss` and `pauses`, seeds 101 to 103 | None of 302 confident causes is wrong, and at most 0.15% of the confident steps. The three are now in the gate. Its allowance of one error, and of 20 on the real program, stays. |

## Can a search mix two states of the coverage?

By the code, not within a finding's entry: `Session.Derive` repeats a computation whose inputs gain a hole. A block joins entries of different moments, but names the missing ranges of them all, and is stale while one is
`unavailable`. A partial search can therefore list a true finding from a range that it names. The schedules above found no wrong search; no test targets this.

## Leads that break no promise

An independent tester (a model) of the clients and connectors left these. Each was reproduced on generated captures.

| Lead | Outcome |
|---|---|
| The callee's timeline lacks the `timeout` that `explain` states | The row has the callee's reply and its delay. A timeline describes one visit (S6); the timeout happens at the caller, and the row's id opens that trace. |
| A loop with more iterations than the profile splits its trace | With 12 iterations against at most 4, the other 8 are `unmodeled` traces at 0.5, and the request's trace has 0.165. That is a stale model, stated as such. `loop: {max}` declares a higher limit. |
| A hedged call is a recovered `timeout` at confidence 1 | Every parent is right. The first call outlasted the hedge delay, and the caller replied without awaiting it. A timeout with a retry gives the same packets. |
