# One admission controller

## Problem

A query met three adaptive gates, a pace estimate, demotion by polling, a congestion limiter and the abandonment of slow attempts. Each judged the load by
latency alone, so none could tell a stalled peer from a shortage of cores. An overload began with timeouts and kept them: a core that could answer 60 of 240
queries answered 2 to 12 ([bug-late-refusals.md](bug-late-refusals.md)).

## Design

The scheduler says whether tasks queue for cores. The controller then runs few queries, and changes a query's form before it refuses it: it moves to the
medium class if it lacks records, awaits the agents instead of deriving without them, or follows only its causes. A change cancels the attempt and starts
another, which finds the finished tiles in the cache. So a query that waits does no work.

## Wrong guesses

Each showed in `admission_test.go`, which runs the real scheduler on a virtual clock. Queries cost 1 s on one core, 4 a second, unless stated.

| Guess | What happened | Now |
|---|---|---|
| A task that waits 100 ms shows saturation | Sequential queries take turns, so 16 of them on two cores each waited under 40 ms | A queue that is not empty for 150 ms |
| Only finished queries predict the wait | Demoted ones left no sample, so the queue grew to its 4 s: 195 of 195 refusals came after over 1 s | The time for which a permit is held |
| Every query may try for 0.5 s | The trials alone needed two cores, and starved the medium class: 18 timeouts | A fifth of that while the medium class is full, and one large task may exceed the core count |
| Reduce queries while the cores are saturated | Reductions end the saturation. Whole traces (600 ms; causes 50 ms; two cores) then returned in bursts: 55 of 400 refused | The limit on whole traces holds for 1 s after each reduction |
| A whole trace may probe at the priority of the others | Two probes held both cores every 3 s: 24 of 400 answers took over 1 s | Probes get what causes leave: at most 4, all at the onset |
| Admit medium queries until the cores are saturated | Two of 6 s shared the core, and both timed out | The low limit holds while any of them computes |
| Three slow queries on busy cores are an overload | Fault schedules 30406 and 30409 got causes for queries of 3.5 to 5 s that would have finished | A refusal, a near timeout or 8 queries in progress start the reductions |
| Fix a waiter's timeout when it arrives | No duration is known at the onset: 1 timeout in 12 | It is tested again at the start |

The chosen controller has no timeout in any of these loads, and answers at least 30 of the 240.

## Restored tests

| Test | Failure | Change |
|---|---|---|
| `QueriesThatAwaitOneStall` | Beyond 16 queries, the others queued and were refused before a stall of 5 or 8 s ended | At least 64 small queries may run on cores that are not saturated. The scheduler orders their tasks by age anyway |
| `SlowFreshQueryIsAnsweredUnderLaterWatermarks` | Only a query among others restarted, and then under its old watermarks | A query near a watermark restarts once after 2 s, and every such restart lists the watermarks again |
| `EveryRefusalOfASustainedOverload` | 10 of 199 refusals come after 1.2 to 4.7 s | Not fixed |

Those 10 all arrive in the first 5 s, before the cost of a query is known. Two attempts decided at an age of 0.95 s, and never refused an older query for its queue:

| At that age, refuse if N older queries run on busy cores | Late refusals | Other tests |
|---|--:|---|
| N = 3 or 5 | 0 | Only N of a burst of 10 queries of 200 ms are answered, and floods get hundreds of refusals that are not immediate |
| N = 8 | 2 | 8 of that burst |
| N = 4 to 6, and only if no query was answered within 1 s | 5 | They pass |

Both refuse queries that would be answered, and neither meets all limits, so neither is kept.
