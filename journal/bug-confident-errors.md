# 7.5: confident causes and traces are wrong more often than the limits allow

**Found by** the project's own accuracy runs, and made into `known-10-wrong-causes-around-failover` and `known-07-stale-model-confident-traces` by an independent tester (a model). Partly fixed.

## Around a live failover

Three recordings of `kilnsim demo --scenario failover --host-rate 2500 --load 20s --failover-span 25s` were exported as capture files, and their errors sorted. They are tuning workloads, as are seeds 7001 and 7002.

| error, in the first recording | count | cause | fix |
|---|--:|---|---|
| A hidden abort at 0.9 | 248 | The run's calls waited for a connection and timed out before they reached the wire. An abort has no profiled duration, so it explained any wait | At most 0.25 if a wait that the origin does not explain is as long as the timeout of a call to another host (`infer/unsent.go`) |
| The wrong attempt of a retry, at 0.995 | 3 | The late calls went to younger runs, after a wait of 30 ms | The same bound |
| An `unmodeled` refusal as its own origin, at 0.5 | 342 | Nothing weighed that its rule can take in a failure | Halved, as for a sender without a capture |
| A hidden timeout, at 0.2 to 0.9 | 153 | In the overload the search left the calls that timed out unexplained | At most 0.25 in such a tile |

| recording | causes at 0.4 or more: stated, right, `170a731` | with the fix | confident causes wrong, `170a731` | with the fix |
|---|---|---|--:|--:|
| 1 | 74%, 32% | 89%, 86% | 3 of 223 | 1 of 220 |
| 2 | 72%, 31% | 88%, 81% | 1 of 281 | 0 of 280 |
| 3 | 69%, 23% | 82%, 77% | 1 of 200 | 1 of 200 |

The causes themselves are as wrong as before (`stated-cause` 22% to 29%): no lattice has a call that times out before it is sent. None of the three recordings repeated the tester's 28%.
On 16 simulated scenarios the share of confident causes went from 65.2% to 65.1%.

## An abort before the callee's end

In `refusals` 7002, two profiled activations did not parse, since the learner took the callee's last activity for the earliest time of an abort. A closed connection does not stop the callee. The repair
added a refusal inside a parallel branch, which then absorbed 30 activations as faults of the handler itself, and was stated at 0.99. The abort may now precede the callee's end. The two confident errors
are gone; `stated-cause` of that workload fell from 222 to 216 of 288, by equal alarms that changed their path.

**Test.** Both tests of `infer/unsent_test.go`, `TestUnmodeledFailureOfAHandlerWithCallsIsAnImprobableOrigin` (`engine/stitch`) and `TestAbortCanPrecedeTheEndOfTheCallee`
(`model/learn`) failed before. **Cost.** A new solver revision.

## Left

`TestCalibrationInAStormAndUnderAStaleModel` is expected to fail.

- **A stale model.** The five confident traces of random 9523 each lack a hidden step. A release that adds a hidden call within the usual delay gives the same packets on its host as no release. Other hosts show that
  the model is stale, but using that would make a trace depend on the whole site. The manual now says that a confidence assumes the model.
- **Storms.** Equal runs exchange a message that no lattice offers both. confident-errors.md has the attempts; none was added.
- Rows 8 and 54 of the list (two calls that one peer aborts, and links) were not examined.
