# `Promise.all` made the caller the cause of its callees' failures

**Found by** an independent tester (a model) of the clients and connectors: `clients-early-reply-of-parallel-calls-blames-caller`.

**How it showed.** A Node gateway replies 500 at the first failure of two parallel calls. With a model from its own spans, every such reply was its own origin, often at 0.99.

**Cause.** The reply overlaps the open call, so the miner made it a parallel branch of its own, which depends on nothing. Where the gateway cancels the other call, or the profile
has no failure, the rule awaited both calls, and the solver had no path on which a call outlasts the reply.

## Options

| option | result |
|---|---|
| Join a parallel step at its first failure | Not built. Replay would take the later steps of the other branches for predecessors of the reply, and hidden steps would need a new action in the decisions. |
| Only let a reply depend on concurrent failures | Right causes at 0.5 to 0.8. It cannot infer a hidden failure from the reply. Kept for the models of earlier releases (`mayReactToConcurrentCall`). |
| **Put the reply in the branch of the failed call** | The table below. |

- `mine/early_exit.go` moves the reply to the call whose failure it follows. `addEarlyExits` allows the same for calls that never failed in the profile.
- The lattice searches such a fork twice in a failed run: bounded by the reply as before, and unbounded with the reply inside. A branch can leave the reply to a later one that failed first.
- A fanout is one step, so the aligner and the lattice (`lattice/early_exit.go`) end a mined one at its first failure.
- If all calls are awaited, the context of the next decision does not say which one failed, so an optional call that failed first outranked the mandatory one. `Outcome.SoleCount` and
  `ToleratedCount` now count that for each call.

Variants of the tester's script, with real Node programs and one recording each. The counts are failed requests whose cause is at the faulty callee:

| variant | before | after | at 0.99 | with the old model file |
|---|--:|--:|--:|--:|
| The script | 0 of 87 | 87 | 87 | 87 |
| Both callees fail (either counts) | 0 of 178 | 178 | 147 | 178 |
| The other call is canceled | 0 of 74 | 74 | 73 | not measured |
| The callee is killed | 0 of 164 | 164 | 164 | 164 |
| The callee is paused | 90 of 97 | 97 | 97 | not measured |
| The callee is hidden | 0 of 87 | 87 | 8 | not measured |
| A fanout | 0 of 78 | 78 | 78 | 78 |
| No failure in the profile | 83 of 84, each without its other call | 84, whole | 0 | not measured |
| An optional call fails first, and both are awaited | 52 of 97 | 97 | 97 | not measured |

## Wrong guesses

- Early exits from stated fanouts too. On the gate's storm (signalling, seed 101), stated causes fell from 236 to 233 of 240, so only mined fanouts have them. In the aligner they also turned two aborts
  of `real-program` into timeouts, which made one more cause confidently wrong.
- A retry was recognized by the end of the failed call, but a late reply ends that after the retry. The timeout then counted as tolerated, and `slow-dependency` fell from 78 to 50 of 80
  (`TestOnlyAFailureThatIsNotRepeatedCountsAsTolerated`).

Tuned on those recordings, and on seeds 101 to 103 of the accuracy gate.

**Tests.** `infer/early_exit_test.go` learns each model from a profile and solves one request. All its rows failed before, as did three cases of `mine/testdata/cases.txt`.

**Cost.** Mined rules with parallel calls have more steps, so their later steps get other numbers. A model with a tolerated parallel failure has two new keys, which earlier releases refuse.

**Left.** The hidden members of a fanout are always awaited. For a fanout in a structure, see [bug-unawaited-calls.md](bug-unawaited-calls.md). An exit within a loop in a branch is left to the repair of the rule.

**Narrowed later.** A fanout has no early exit after a timeout, and an exit that no profiled request took is tried only directly after a received failure.
On five random outages from spans (seeds 102051, 102053, 102059, 102061, 102063, now tuning seeds), right causes were 307 before the early exits and spent deadlines, 277 with them, and 284 now.
The faulty host in 102061 is named 37 times instead of 44, and exact traces in 102063 are 28 instead of 34. Most of the remaining loss is from `addEarlyExits` of the learner.
Without it about 302 causes are right, but two rows of `TestCauseOfAReplyAtTheFirstFailureOfParallelCalls` fail. The Node recordings were not rerun.

**Narrowed again.** The exits of `addEarlyExits` cost accuracy also where the handler awaited its calls. Passing one after a failure had a probability of 1/5, taking one was as probable as the
exit after the fork, and so the last of two awaited failures became the cause. They also counted as the reaction to a failure, which made the exit after the fork a probable own fault.
Now the awaited search passes them at no cost (`Instruction.IsAssumedExit`). The other search pays `earlyExitScore`, and exits only from a branch whose own call has just failed, not by a timeout.

| right causes on the five tuning workloads, of 750 | count |
|---|--:|
| Before this change | 284 |
| Exits are free to pass, and cost 2 bits to take | 291 |
| Those and the exits of fanouts cost 6 bits (not kept) | 293 |
| **2 bits, only after a failure of the branch, and no spent deadline in a hidden callee** (`bug-spent-deadline.md`) | 296 |

On eight unused seeds (108301 to 108308, random outages from spans, 12 hosts, 150 queries each), right causes are 591 before and after, with 0 to 143 in a workload, and no confident one is wrong. Exact traces went from 1,291 to 1,298,
and wrong confident steps from 43 to 47. So the gain shows only on the tuning seeds. The tester's script passes before and after.

11 causes remain lost. 3 of them (102063, with 8 exact traces) return without the search for assumed exits, and 4 (102053) without spent deadlines. No single part explains the 4 of 102061,
where the faulty host is named 35 times, after 45 at first and 37 before this change. Leaving the exits out of the bound of a handler's activity changed nothing.

The row `no profiled errors, and both failures are awaited` failed before.
