# Confident errors, and the alternatives that nothing weighed

**Problem.** In 13 of 66 scenario rows more than 0.5% of the causes stated at 0.99 or more were wrong, and in 8 rows more than 1% of the traces.
Each confident error was printed beside the true run, and sorted by what the solver had not considered.

**Tuning workloads.** All scenarios at seed 31; `full` and `storm` at seeds 31 to 37; eight to fourteen scenarios each at seeds 41 to 46; the
seeds 101 to 103 of the CI gate; the recording of `examples/routes` with seed 31; one live recording of 24 throttled machines. Figures are single runs.
Failures cluster, so one point of `stated-cause` on one workload is noise. Concurrent speed work on the solver is included in the later rows.

## Wrong at a high confidence

| kind | change | effect |
|---|---|---|
| The probabilities of two equal hidden steps were added | A forward pass gives the probability of at least k of them | `real-program`, random 31: confident steps wrong 2.46% to 0.42% |
| A reply paired with the wrong call in truncated packets | Replies and roots lose confidence in traffic that is not understood | HTTP at a snapshot length of 96: 347 confident wrong steps of 421 to 0 |
| A flow that stalled gave its messages to later fanouts | Isolated bursts first, then one pass in order over 5 ms | `real-program` 31: confident causes wrong 8 to 0; signalling `stated-cause` 96.3% to 99.4% |
| A member of a batch had to match the fields of the first | Fields are a condition only if the sharing has a key | `batches`, random 44: 6 confident wrong causes to 0, `stated-cause` 80% to 95% |
| A hidden call that the profile shows rarely or never as shared | At most 0.95 if it is shared, or follows a wait of 2 ms | `real-program`, signalling 44: 43 confident wrong traces to 0 |
| A follower of a hidden call was its own origin | Simultaneous failures name the earliest run as the leader | `single-flight`, signalling 41 and 42: `stated-cause` 26% to 80% |
| An exit that only reacts to failures was a certain origin | At most 0.5, as for the code of another fault | One error each in `pauses` and the live recording |
| A hidden origin whose rivals the beam dropped | At most 0.95 in a cut lattice | 4 errors to 0 on random 42, for up to 18 points of its confident causes |
| A call was certain although the one that anchors its delay was not | In a cut lattice it inherits that confidence | Random 45, four scenarios: confident steps wrong 0.20% to 0.04% |
| A retry after a hidden fault was pruned | No bias against it if the run took long enough | `retries`, signalling 31: one confident wrong trace to 0 |
| Twins where only one of the two lattices was cut | Capped if either was | 4 errors to 2 on two workloads, for 2 to 7 points of confident causes |

## Wrong or doubtful causes

| change | effect |
|---|---|
| Reason codes pooled over all faults: how constant a step's code is, and how often two faults share one | Confident causes: signalling `full` 90% to 95%, storm 53% to 61%; `refusals` 3% and 47% to 77% and 76%. Random storm `stated-cause` 92.0% to 92.9% |
| The timeouts of an atomic fanout expire in the order of the peers | `controller-death`, signalling 31: 87% to 100% |
| A reply in a pause is missed, in proportion to how surely the pause had begun | Real application: 98.0% to 99.3% |
| The probability of a timeout follows the lateness of the reply; a burst has one cutoff | Live recording: 94.4% to 96.2%, confident causes wrong 5 to 2. There 3% of the calls timed out with a reply 1 to 5 ms early, and 22% did not with one 2 to 6 ms late |
| A beam of 160 instead of 40 for failing runs and storms | Confident causes in storms 61% to 71% (signalling) and 59% to 66% (random) at a width of 128, for 10% to 15% more CPU time on those tiles |
| No cap for the neighbours of a blocked run, which the wider beam made useless | Signalling storm: 5 more points of confident causes |
| A key in a failure is tested against the variable that it determines | Random 31: 80.2% to 83.2% |

## Built and dropped

| attempt | result |
|---|---|
| Cap a long burst near a message outside any burst | It caught none of the errors, whose cause was the order of the passes, and cost one application 8 points of confident causes. |
| Cap a lagging call of a fanout after a connection failure | The same wrong guess. |
| A margin of 18 bits, or a wider beam outside the focus | No gain in `stated-cause`; the margin lowered confident causes by 8 points. |
| Bound a step linearly by its posterior under the prices | Confident steps wrong in random storms 0.30% to 0.25%, for 3 points of confident causes. |
| The full probability of a missed reply for each call of a burst | Live recording 96.2% to 95.6%. It counts a quarter. |

## On unused seeds

Seeds 9501 to 9508, 30 hosts, `0bc4870` against `9acdce1`, which includes the speed work. Nothing was changed after these runs.

| workload | stated-cause | exact | confident causes | of those, wrong |
|---|--:|--:|--:|--:|
| signalling, `full` | 99.9% to 99.9% | 83.1% to 83.5% | 89.4% to 95.1% | 0% to 0% |
| signalling, `storm` | 97.4% to 98.0% | 41.9% to 42.0% | 74.0% to 84.2% | 0.08% to 0.07% |
| random, `full` | 89.5% to 89.8% | 56.5% to 57.7% | 72.7% to 73.5% | 0.09% to 0.25% |
| random, `storm` | 85.1% to 86.8% | 29.0% to 30.6% | 43.5% to 52.7% | 0.70% to 0.44% |

## Second pass: assumptions that the traffic contradicts

The errors of seeds 9501 and 9502 were examined afterwards, so they are tuning seeds, as are 9503 to 9505 (storms, `hot20`, stale and missing rules) and
9511 to 9514 (one measurement of all scenarios, which led to the last row). Counts are wrong of confident, on 18 hosts. Each row acts on other workloads.

| kind | change | effect |
|---|---|---|
| A trace lacked a hidden step of a newer release | A run is marked if its tile has a call or event that no rule of the sender's class sends. One such run halves the trace | `stale-model` 9501: traces 5 of 5 to 0 of 0 |
| A timer explained the call of a step that the model lacks | At most 0.5 in such a tile | Signalling `stale-model` 9501: causes 1 to 0 |
| An event reached a component that was down, and its hidden calls were certain | The tile's header lists the components that refused or aborted a call. Their hidden steps need a later packet, or get 0.5 | Steps of random 9501: `controller-death` 108 to 0, `refusals` 312 to 2, `breakers` 36 to 0, `real-program` 47 to 13; for 2% to 10% of the confident steps |
| A run ended without a message that its rule requires | At most 0.5 if the path is suspended, or assumes an undetected loss. The latter had no edge, and is now `Omit` | Random `loss` 9501: traces 1 to 0 |
| Two fanouts exchanged a lagging call when they were grouped | At most 0.85 if their order differs between peers | Random `breakers` 9502: causes 6 to 0, steps 24 to 0 |
| A timer's refused call preceded its first explained message | Unexplained failures count from 10 ms before that message | Random `refusals` 9501: causes 2 to 1 |
| An exit that lost its hidden call was an unprofiled origin at 0.995 | At most 0.5 in a stale tile | Random `stale-model` 9513: causes 5 of 36 to 0 of 30 |

**Few confident causes with mined rules.** If the profile has one instance of a peer class or none, the learner offers "to one" and "to all", both unprofiled.
Every signalling request passes such a step in `RoutePending`, so with that handler mined every run counted as a guess, and was capped at 0.9. A successful call or event
on the wire no longer counts. Signalling `missing-handlers` 9501 and 9502: 8 to 92 confident causes of 120; `no-structure` 9501: 4 to 48 of 56; none wrong.

Solving costs the same within noise: offline queries took 0.80 to 0.83 s of CPU time before and 0.68 to 0.82 s after on `full`, and 1.75 to 2.66 s and 2.20 to 2.59 s on
`refusals`. On `full` and `storm` at seeds 9511 to 9518, no figure moved by more than 0.06 points. Those random applications are harder than the reported ones:
`stated-cause` is 89.2% under `full` and 73.8% in storms.

| dropped attempt | result |
|---|---|
| Seek the anomalies among the 128 events on either side of a run | It missed one stale trace, and 185 of the 312 steps, whose only evidence was the hidden aborts of other runs. |
| Store the stale mark in the tile's header | Leaf runs read no header, and a leaf is where an unknown hidden call lies. One wrong trace stayed. |
| Cap a twin in a cut lattice although it carries a variable | Signalling storms: 4 wrong causes to 0, for 17% of the confident ones, which misses the target. |
| Cap twins of triggers within 0.5 ms whose exchange a cut lattice lacks | 4 to 0 for 6%, which would leave about 79%. Within 0.1 ms: 4 to 2, a fit to one incident. |

Still wrong at a high confidence: equal runs that exchange a message which no lattice offers both (`storm`, `hot20`); a hidden retry that succeeds (signalling `loss`); a hidden
abort taken for an unprofiled fault (`aborts`, `breakers`); a follower of a hidden call that the profile never shows as shared (`single-flight`); and, on the real
application, the order of two calls that one dead peer aborts together.

**On unused seeds** 9521 to 9524, with nothing changed afterwards: no row exceeds the limit for steps, five exceed that for causes and seven that for traces, so the
target is missed. All five confident traces of random `stale-model` 9523 are wrong. These errors were not examined. Seeds 9511 to 9514, before the last
change, gave two, six and five rows. The real application's errors were read, and changed nothing.

## What remains

- Most wrong causes of random applications are alarms without a key after a slow hidden call. Their confidences are low and right. The key often shows on
  an earlier host of the trace, but using it would end the independence of hosts.
- In a signalling storm, equal requests exchange their fanouts, and requests that every tap lost together cannot be told apart. A larger search changed nothing.
- `exact` for signalling is bounded by an optional hidden call that ends before its siblings, and so leaves no trace: 47 of the differing steps on seven seeds.
- A retry that succeeds leaves the lattice's state failed, so a later exit can be taken for an origin instead of a second failure of the retry. It has a low confidence.
- The truth of a live recording holds only the messages of the answers that were given then. Other answers to it report violations that are none.
