# 18.1 and 18.2: a failure that the profile lacks had no probability

**Found by** independent testers (models), of unseen applications, outages, connectors and known issues:

| Case | How it showed |
|---|---|
| `unseen-grpc-proxy-blamed-for-every-timeout`, `unseen-http-proxy-invents-own-timeout`, `unseen-hidden-timeout-is-followed-by-inferred-ok` | Behind a proxy or a hidden service, a status that the profile lacks began at the proxy, at an invented timeout, or after an inferred `OK`. |
| `unseen-hung-hidden-callee-gets-invented-refusal` | A hung hidden callee had replied `NotFound` after 200 ms, at confidence 1. |
| `outage-killed-hidden-callee-blames-caller` | The caller of a killed hidden callee had failed by itself, at confidence 1. |
| `connectors-lost-reply-with-failure-value-blames-caller` | A lost reply that fails by a value was always a success. |
| `known-confident-wrong-outage-causes` | An unsent call was the cause at 0.995, where a hidden call had timed out. |

**Cause.** The lattice had only the paths of the model. Whatever explanation remained was certain.

## The fix

| Part | Change | Replaces |
|---|---|---|
| Statuses (`lattice/unprofiled.go`) | Each handler of a call has one more reply, whose type is the captured failure of the run. It follows a call that failed in a way that the rule lacks, or stands in for one of the rule's failure replies. A caller handles such a reply like an abort. A mined rule can also originate it. | The free substitution of any failure, which held only for a mined rule's reply on the wire. |
| Aborts (`lattice/downtime.go`) | Any hidden call can be aborted. If the profile has no abort, the prior comes from the 16 requests of the same handler on each side: while a callee is down, they fail alike as often as they reach it. Failures that are late, or follow a failed call on the wire, do not count, and the code of a profiled fault divides the prior by 256. | The condition that the profile has an abort. |
| Calibration | An overdue failure is no sample of the host's delays, unless other messages are overdue too or a connection has failed. | Fitting a timeout as the present delay. |
| Revealed timeouts | A status that no rule has counts too. An enclosing call must win by one standard error of the spread of its waits. | A fixed margin, which nine samples exceeded by chance. |
| Assumed retries | After the repetition that the learner adds to a call, only the last outcome counts. | A recovered timeout made an own failure likely, which replay then stated as the origin. |
| Values (`program/value_failures.go`) | A lost or hidden reply with `failure_values` is tried as both, with the shares of the profile. | Only a success. |
| Unsent calls (`mayBeHiddenTimeout`) | Such a cause has at most 0.95 if a local instance without a timely reply, or another branch of an enclosing call, times out at the same instant. | Nothing. This is a cap, since the profile gives neither rival a rate. |

**The same mistake elsewhere.** A hidden reply never failed by a value either. A fanout with an unknown failure status suspended its run.

## Options

- **Exits in the learner** would need new models, and 16 gRPC statuses after each call. A tester had measured that plain exits blame the caller for 44 of 70 failures of a hidden callee. Not built.
- **A variant of the host for each status** would relink the programs in every tile with a failure. Not built.
- **A constant prior for hidden aborts.** By arithmetic, 1e-4 takes an own failure of 2% below 0.99, and less is never noticed. Not built.

## Wrong guesses

| Attempt | Result |
|---|---|
| All neighboring failures show a downtime. | Confident causes of `controller-death` fell from 206 to 170, of `storm` from 270 to 249, and of `visible-hang` from 123 to 95 (signalling). Those failures had captured causes. Excluding them restored all three. |
| No failure is a sample of the delays. | `link-interruption`, random, seed 201 fell from 64 to 57 right causes: a connection that ends resumes all its callers at once. Omitting only overdue failures gave 58, and keeping those beside a failed connection 64. |
| Overdue failures are samples only beside a failed connection. | `storm`, random, seed 103 gained a confident wrong cause. On an overloaded host other messages are overdue too, so those now keep them. |
| Any series of equal failures suggests a downtime. | An open breaker and lock conflicts give such series. Confident causes of the recorded workload fell from 491 to 461. Their reason codes restore all. |
| The neighbors also replace a profiled rate of aborts. | Exact traces of `refusals`, random, seed 101 fell from 120 to 95. The tile's calibration stays for those, which gives 118. |
| A failure is prompt unless it is overdue, at three times its usual duration. | Timeouts at 141 ms passed for aborts: `hidden-hang`, random, from spans, seed 86002 fell from 46 to 33 right causes. With 1.5 times it has 49. |
| An unsent call can always be aborted late. | That doubled the assumed timeouts, and confident traces of `host-death`, signalling, from spans fell from 78 to 14. It now needs a stated timeout. |
| A lasting fault of a handler is as likely after its calls as before them. | The outermost handler won, since inner ones paid for each hidden reply. Right causes of a new status fell from 1,701 to 1,039 of 2,111. A status that is passed on unchanged now costs nothing. |

## Tests

`TestFailureThatTheProfileLacksHasNoConfidentWrongCause` (`tests/adoption`) generates 60 call trees with random hosts, an optional proxy and one fault that the profile lacks. No wrong cause may reach 0.99, and 95% must be right where
the faulty service is called on the wire. Seven trees failed before.

| Fault | Requests | Right before | Right after |
|---|--:|--:|--:|
| A service hangs | 2,043 | 968 | 1,802 |
| A hidden service is killed | 2,043 | 538 | 1,509 |
| A service replies with a new status | 2,111 | 879 | 1,730 |

On the unused seeds 100 to 119, 1,523 of 1,969, 1,463 of 1,969 and 1,924 of 2,073 are right, and no wrong cause is confident. The rest are trees in which several hidden services leave the same packets. `TestKilledHiddenCalleeIsStatedOnlyIfItsCallsKeepFailing`, `TestReplyThatNoPacketShowsCanFailByItsValue` and `TestCalibrationBelowAHiddenTimeout`,
which was an expected failure, also failed before. All seven cases and their controls hold.

**Tuning seeds:** 201 and 202 of the simulator, 101 to 103 and the recorded workload of the accuracy gate, 71036, 71070, and 0 to 19 of the generated test.

**Accuracy.** `kilnsim accuracy --scenarios no-fault,host-death,hidden-hang --models structure,spans --hosts 12 --host-rate 400 --queries 60`, on the then unused seeds 86001 to 86008, with 5,046 failures. The later build also holds
other fixes of this round.

| | Right causes | Confident causes | Of those, wrong | Exact traces | Confident traces | Of those, wrong | Complete |
|---|--:|--:|--:|--:|--:|--:|--:|
| Release | 4,557 | 2,213 | 0 | 2,894 | 968 | 21 | 3,000 |
| Before the two late corrections | 4,541 | 2,212 | 0 | 3,021 | 862 | 12 | 3,000 |

Those corrections, the rows on prompt failures and late aborts above, were tuned on these seeds. They restore `hidden-hang`, random, from spans from 281 to 297 right causes (release: 298), and the confident traces of the two seeds
of `host-death` that were checked. The final build has not been measured on unused seeds.

**Cost.** A new solver revision, and one more flag in each new shape of the decisions. Models are unchanged. Only a run whose reply is a failure searches the new paths. In one run of each build, side by side on a shared machine, the queries above took 37.4 and 36.1 CPU seconds in `no-fault`, and 204 and 206 in the outages.

**Left.** A downtime shows only in the requests of one window, about 750 ms. If that has no other failure, a killed hidden callee still passes for a profiled failure of its caller. A run that reports its failure
by an event, and not by its reply, has none of these paths.
