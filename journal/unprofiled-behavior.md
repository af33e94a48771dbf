# Timeouts, retries and stalls that no profile shows

**Problem.** A profile of a healthy test run has no timeout, retry or hang. In an outage the solver therefore split runs, or blamed the component that reported the failure.
With a model from spans alone, `stated-cause` was 2 to 39% in the outage scenarios, and with the structure 62% for a hidden hang in random applications.

All figures are percentages of about 100 failures from single runs of `kilnsim simulate --hosts 12 --host-rate 1000 --queries 100`; storms and stale models have 80 queries at the
default rate. `s` is the signalling and `r` a random application. CPU times come from a loaded machine, and vary by about 30%.
**Tuning seeds:** 101 and 102 of both applications, 103 for `storm`, `stale-model` and `hidden-hang`, one failover recording of the wire tests, and one kernel recording of random
application 50002. That seed is reserved, so its figures are no longer held out.

## First design: each run guesses alone

Commit `79ef4b84` let any call expire at a uniform time, be repeated, or wait in a queue, in every exhaustive search. It lifted the spans-only hangs, but each run paid for the guess.

| workload | before it | with it |
|---|--:|--:|
| `storm` s 101: confident causes, CPU | 70, 8.8 s | 55, 17.7 s |
| `storm` r 103: `stated-cause`, CPU | 74, 18.6 s | 71, 39.0 s |
| `no-structure` s 101: confident causes | 90 | 76 |

Switching off one part at a time showed that the abandoned hidden call alone cost the 14 points of `no-structure`, and the retries 13 of the 15 points of the storm. No single part explained the CPU time:
they share one budget, which any of them used up.

## Choice: find it once for the host

A tile is assigned first under the model. If that shows a symptom, the tile derives a `program.Disturbance` and is solved again with it. The disturbance is part of the host's variant, so it is stored
with the decisions, and the bounds on a run's activity, the search for earlier runs and the second parse at assembly all use a revealed timeout like a stated one.

- **Stalls.** Up to 24 implausible runs are searched with a stall at each component. EM fits one rate a component to their likelihoods and to its timely activations.
- **Timeouts.** The shortest wait from an overdue call to a failure or a repetition that a third of the calls share. This needs no solved run.
- **Single waits** are searched last, with a quarter of a budget, and only for what is still unexplained.

| option | result |
|---|---|
| A stall in the narrow search of every overdue run | `slow-dependency` r 101 rose from 53 to 89, but `storm` s 101 fell to 15 confident at 34.7 s. Replaced by the probes. |
| A sharper clock in the lattice instead of a variant | Not built. The search for earlier runs and the order of failures would not know the timeout. |
| Reveal timeouts from solved paths | Not built. A run that lies a timeout before the window is not in the first solution. |
| Bound timeouts from below by solved successful runs | `field-links` s: 22 and 28, since such runs outlast the window. Counting answered calls against failures gives 59 and 71, together with the guessed order of timeouts. |
| No diagnosis in the drafts of a backlog | Slower, 64 s against 36 s in `link-interruption` s 102: unknown timeouts leave wide clocks. Reverted. |
| The learner appends the failure events that no rule sends | No change in four workloads. Not kept. |
| Count the backlog after a silence as stalls | 85 to 87 in one workload. Not kept. |

## Each change

Changes that share a row were measured together.

| change | workload | before | after |
|---|---|--:|--:|
| Stalls and timeouts of sent calls, found once | `slow-dependency` spans: s 102, r 102; `hidden-hang` r 102 spans | 74, 50, 34 | 99, 93, 84 |
| The same | `slow-dependency` r 101, with the structure | 53 | 95 |
| A mined decision after a timeout is mixed with its prior; a waiting thread may stall again | `slow-dependency` r 101 spans | 27 | 64 |
| Messages that leave together are one reaction; an overdue call that did not expire pays for that | `slow-dependency` s 101 spans | 82 | 95 |
| At most 0.8 for an unknown timeout inside a hidden call | `hidden-hang` r 101 spans, wrong confident causes | 6 | 0 |
| A failure that follows a received one, or a slower call, reveals no timeout | `visible-hang` s 101 spans | 87 | 96 |
| An unsent call may expire; unseen calls reveal timeouts | `host-death` spans: s 101, s 102, r 101, r 102 | 65, 74, 38, 67 | 72, 95, 52, 52 |
| Correct for the number of waits tried; a guessed fault does not raise its own rate | `host-death` s 101 spans | 72 | 84 |
| A structure without a timeout gets one only in the last search | `storm` r 103 | 72 | 78 |
| A rare key joins a message of a hidden backlog | `hidden-hang` r 101 spans, `request-link` | 91.9 | 92.2 |
| A mined handler may send a failure event that it lacks after a timeout | spans: `host-death` r 102, `hidden-hang` r 103, kernel 50002 | 51, 35, 33 | 60, 50, 47 |
| The same for an event that the rule has only in another case; a tighter estimate of a wait's chance | kernel 50002 spans | 47 | 76 |
| A run with a hidden timeout is searched for a stalled component | the failover recording | 71 | 96 |

The rare key gains almost nothing in the stand-in, whose backlogs delay every step again and mostly lack rare keys. It is kept for plain hangs (`TestMessageOfAHiddenBacklogStaysInItsFailedRequest`).
The loss in `host-death` r 102 is not explained.

## Wrong guesses

- That the waits before a candidate show its chance. At the lower edge of a wide distribution they do not, and 20.9 ms became a timeout. Both sides count now.
- That a failure at a constant time after an open call is its timeout. It was that of a concurrent call, or of another host.
- That the shortest significant wait is the timeout. 32 ms passed the test, so a longer wait with far more samples now replaces it.
- That a step which no rule has is always on the wire. The lattice also inferred such a failure event, and assembly panicked in `host-death` r 50012. It now needs a captured message.
- That a missing message shows a stall. A stale model has those too, so a run counts only if it is overdue or has a timeout.

## Held-out results

`stated-cause` at commit `04fb9763`, as the mean and range over seeds 50011 to 50018 of random applications, and 50011 and 50012 of the signalling. Host and link faults have fewer seeds.
The signalling has one range for the two hangs and the slow dependency.

| scenario | s, structure | s, spans | r, structure | r, spans |
|---|--:|--:|--:|--:|
| `no-fault` | | | 96 | 92 |
| `visible-hang` | 99 to 100 | 62 to 100 | 87 (53 to 99) | 61 (24 to 99) |
| `hidden-hang` | 99 to 100 | 62 to 100 | 87 (60 to 99) | 62 (40 to 91) |
| `slow-dependency` | 99 to 100 | 62 to 100 | 93 (74 to 100) | 71 (49 to 92) |
| `host-death` | | 81 to 99 | | 34 to 78 |
| `host-reboot` | | 89 to 90 | | 44 to 78 |
| `link-interruption` | | 44 to 49 | | 60; one run timed out |
| `field-links` | | 73 to 92 | | 14 to 18 |

With spans, `faulty-host` is about 95 for the signalling and 89 for random applications, and a run takes up to 85 CPU seconds. The other outage scenarios were not measured with spans.

## What remains

Without any known timeout, these give the same captures as their alternative, and are the largest classes of wrong causes. All have a confidence below 0.99.

| class | share of the failures |
|---|---|
| An outer hidden call expires while an inner one has no timeout | up to 29 in `host-death` r 101, 15 in `hidden-hang` |
| Two attempts of 400 ms against one concurrent call of 500 ms | 14 in `host-death` s 101 |
| Which of two dead peers an unsent call went to | 7 in `host-death` r 101 |

The spread of the wait from each nested call could tell the first class apart, given some tens of samples. That was not built.

## Detailed rules: diagnoses, as of `5f4e611e`

Any call may time out, be retried or wait in a queue, and any component may stall. The solver reads these from each host's own captures, up to 8 s back. The model does not change.

| finding | evidence | effect |
|---|---|---|
| A timeout | At least three overdue calls are followed by a failure or a repetition after the same wait, within 1.5 ms. A hidden or unsent call is dated by the message before it. Of nested calls, it is the one from which the wait varies least. | It counts as a stated timeout of that call in that handler. |
| No timeout up to some wait | Requests stay open as long as their calls, or more calls were that slow than the host sent failures, as on a field link. | Such a wait is no cause. |
| A stalled component | At least two of its activations, and a fifth of them, need a delay that the profile lacks. | Each of its steps may be delayed, and its callers time out. The answer has it as `blocked`. |
| A failure event that a mined rule lacks | Its component sends such events while it awaits a stuck call. | It may follow a failed call, as an `unmodeled` step with that cause. |
| A single wait | A failure, a repetition or a message with a rare key fits no run otherwise. | The run has that wait, at a confidence of at most 0.9. |

A call is overdue after three times its profiled duration plus 10 ms. Some timeouts leave no trace in the packets, and the cause is then a guess with a confidence of at most 0.8:

- Of nested calls that start within about a millisecond, the innermost is taken to expire.
- Of concurrent calls that both fail, the usually faster one is taken to expire first.
