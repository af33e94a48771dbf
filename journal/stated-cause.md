# The stated cause and its confidence

## Problem

The `Cause:` line was that of the trace's outermost failure, whichever failure was asked about. Its confidence was the product of the
step confidences on the path. An observed reply has confidence 1, so a refusal that hid a deeper cause four times in ten was stated at 1.000.
Any missing range capped every trace and cause at 0.5.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the asked failure goes | A flag on the step; a different `cause` for each query; a list beside the traces | The list `selected`. The other two change a trace's bytes with the query. |
| Confidence of a cause | The run's confidence; the least step on the path; the sum over all paths of the run with the same origin | The sum, which the solver computes. The run's confidence charges for unrelated branches, and the least step ignores deeper causes. |
| Missing ranges | The cap; no discount; a factor for each run on the two paths | The factor. Its values (0.5, 0.9) are assumed, not fitted: they only keep such causes below 0.99. |
| A refused connection | A gap; an inferred call; an observed step for the SYN | The step. Both taps hold the SYN, so the engineer gets evidence, and a message between hosts is never inferred. |
| The RST or FIN that ends a call | A reply step; a part of the call | A part of the call, since the application sent no such message. |
| A follower of a shared call | Copy the leader's steps; point `cause` into the other trace; a candidate and a link | Candidate and link. A message is in one trace only, and `cause` must name a node of its trace. |
| An undescribed reply before an unexplained failure | Only lower the confidence; name the reply | Name it, at 0.8 (assumed). The first version did neither, and blamed the proxy at 1.000 for a status 418. |

Tuning seeds: 1 and 2 of all 16 scenarios with both applications at 30 hosts, and seed 1 of `examples/routes`. With the first version of
the solver's sum, 16 of 6,935 causes stated at 0.99 or more were wrong there, all by errors within one run. In `controller-death`, 526 of 741 causes
were stated at 0.99 or more, and one of them was wrong.

### Origins that no packet supports

Seeds 3 to 6 of eight scenarios gave 0.79% wrong among the confident causes, and 10% on one random application with tap loss. In most of them a
late or unanswered wire call had gone to another run. The run that lacked it explained its long wait by a hidden timeout, or by a failure of its own, and had
no alternative to weigh. The solver's sum cannot see that, so stitching bounds such origins.

| On the ten worst workloads, which are also those that it was tuned on | Confident causes | Wrong among them |
|---|--:|--:|
| Without the bounds | 58.8% | 1.22% |
| With them | 57.3% | 0.24% |

## The request behind a failure

A lock's holder, a breaker's openers and the call ahead in a queue are all on the host of the failure.

| Option | Result |
|---|---|
| Replay the lock's state forward from the start of the captures | Not built: its cost follows the retention period, and one wrong hidden step would persist. |
| An index of acquisitions for each slot | Not built. It would bound the cost of an old lock, at the price of another derived record. |
| Search backward from the conflict, through the runs of events that carry the key | Chosen. The conflict proves that the lock was held, so the search ends at the first certain acquisition. |
| Build the holder's whole trace to name its request | Rejected: about 50 tiles, and each absent host among them would make the answer partial. The search follows only the triggers toward the root. |

A breaker's opening is not on the wire. Taking the last failures before the conflict would name calls that were still in flight when it opened. The
search takes the first failure after the last call that the breaker admitted, which is always among the openers.

On the tuning run of `examples/routes`, with both resources mined from the profile: the right holder for 98.8% of the conflicts (99.8% with the
model from spans), and the right opener and the right call ahead for all. The links added 0.7 and 1.1 s to 4.4 and 2.4 s of processor time for 1,396 failures (one run each).

## Failures by cause

| Option | Result |
|---|---|
| Explain each finding of a search | Not built: 2,000 findings a second, at about 50 tiles each. |
| Store the whole origin in each host's entry | Impossible in the host's own pass, since the chain continues on hosts whose tiles may not be solved yet. |
| Store the end of the chain on the host, and join the chains in the rollup | Chosen. It needs only the runs of sent failures. |

The first version disagreed with `explain` for every chain through a failure that its sender's tap had missed, because that is no finding of
the sender. Entries now also hold those. On a storm of 8 hosts (seed 4), the two then agree for every finding whose trace has no lost message.

A cause in the group of a block keeps counts and filters in the summary section. The rows are read only for a cause's first example.
Indexing five seconds of 300 hosts from capture files (seed 41) rose from 11.9 and 12.7 to 19.7 and 20.2 processor seconds, because it now solves
the tiles with failures. On a cluster those are solved already. Pairing the replies of the next tile took the entries of 60 host-slots from 58 and 64 ms
to 53 ms twice, which is 0.26 cores at 600 hosts.

## Replies that the network lost

Most of the wrong causes of one random application under loss (seed 6) were timeouts whose datagram reply the network had dropped. Recovery took
the reply from the sender's tap, and the solver then had to explain the long wait otherwise. Letting any recovered datagram reply be undelivered, in a
fanout too, raised `stated-cause` there from 86.1% to 94.4%, and changed nothing on four other workloads.

## Bounds for a stale model, a dead controller and wrong model inputs

Tuned on `stale-model` and `controller-death` (signalling and random, seeds 21 and 22), and on a recorded run of the real
application with changed inputs. Counts are wrong causes among those stated at 0.99 or more.

| Bound | Before | After |
|---|---|---|
| An abort to which the rule has no reaction may go unnoticed until the call's timeout | 5 of 131 | 0 |
| An unprofiled failure after a silence of five times the handler's duration: 0.9 | 5 of 32 | 0 |
| A leaf run weighs a code that its step never had, as other runs do | 4 of 58 | 1 |
| A hidden, unprofiled failure whose type the profile has only with another cause: 0.9 (outdated path in the protocol) | 93 of 925 | 0 |
| A timeout whose failure reply preceded the caller's next packet: 0.5 (timeout of 15 ms in the model, 100 ms in the program) | 10 of 862 | 0 |
| An undescribed reply is only presumed to be an origin, also when it is the failure asked about | 5 of 806 | 0 |

Ordering such an abort at its timeout was tried, and lost 1 to 2 points of `stated-cause`; it keeps its time.

The bound for an equal message in another truncated search no longer applies to an outermost step that carries a variable.
In the signalling storms of seeds 4 and 5, that raised the confident causes from 76% and 79% to 84%, with none wrong.
Without the bound altogether, 1.3% of the confident causes of the storms were wrong, against 0.3%.

## The call ahead of a stalled one

Requiring equal fields finds the blocker behind a mutex for each key (43 of 43 in the real application), but not behind a
mutex for a whole handler (1%). Tuned on `mutexes` and `pauses`, 18 hosts, seeds 23 and 24, and the real application's runs 1 and 2:

| Rule | `mutexes` signalling / random | Real application | Links in `pauses`, all wrong |
|---|---|---|---|
| Any call of the type, equal fields first | 88% / 48% | not measured | 14 |
| An earlier call wins if it was answered within an eighth of the wait before; kept at half the confidence if the callee is silent | 95% / 71% | 39 of 43 | 83 |
| Within a 32nd; a silent callee needs equal fields (chosen) | 95% / 71% | 43 of 43 | 14 |

None of these links is stated at more than 0.9.

## Held-out seeds, at 58129c6

`kilnsim accuracy --scenarios NAME --seeds SEEDS`, 60 hosts. The last column has the worst seed in brackets.

| Scenario | Seeds | `stated-cause` | `confident-causes` | `confident-causes-wrong` |
|---|---|---|---|---|
| full, signalling | 9001-9008 | 99.88% | 77% | 0% |
| full, random | 9001-9008 | 93.25% | 68% | 0.25% (1.5%) |
| storm, signalling | 9001-9008 | 97.19% | 60% | 0.39% (1.3%) |
| storm, random | 9001-9008 | 77.68% | 31% | 0.35% (1.4%) |
| stale-model, signalling | 9001-9003 | 95.42% | 71% | 0.46% (1.7%) |
| stale-model, random | 9001-9003 | 74.23% | 40% | 1.29% (3.1%) |
| controller-death, signalling | 9001-9003 | 99.63% | 75% | 0% |
| controller-death, random | 9001-9003 | 90.12% | 40% | 0% |

The limit of 0.5% is missed for the random application under a stale model, for `refusals` in it (1.38%; 18 hosts, seeds 9001
and 9002), and for single seeds elsewhere. A follower of a hidden shared call is not linked to its leader, so `single-flight`
states 29% and 41% of its causes.
