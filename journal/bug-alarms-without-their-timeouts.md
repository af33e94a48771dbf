# 18.2: alarms of an outage lacked their timeouts

**Found by** grouping the wrong causes of 52 outages with models from spans by their true and stated origins (`kilnsim accuracy --wrong-causes`; known issue `outage-targets`).

| group | what the captures hold |
|---|---|
| A hidden call times out, and the stuck call within it is stated | Only the spread of the waits, often less than 100 µs. This is the largest group. |
| The path of equal requests in a backlog, and an unsent fanout with two dead receivers | Little or nothing; see [outage-causes.md](outage-causes.md). |
| An alarm is its own cause, or follows an invented hidden failure reply | The answer: many alarms follow their calls by one wait. |

**Tuning seeds:** 110001 to 110006, 102053, 102057, 102059, 102061 and 102063. Each row is one change, measured against the state before it.

| cause | fix | workloads | right causes |
|---|---|---|--:|
| An overdue failure event was plausible, since the delay of an unprofiled step is assumed to be like any other of the model. No stall was searched. | Such a run is a suspect for a stall, and beside a stall any failure event starts the search for timeouts. | 10 of seed 110001 | 721 to 765 |
| The learner gives an unprofiled alarm to the handlers of calls. It was then sought only there, and not in the timers and event handlers that had sent it. | `ListFailureSenders` adds the other mined handlers of the component. | 38, with those | 1,772 to 1,867 with both; right hosts 2,275 to 2,320 |
| An enclosing call had to win by 4 bits and one standard error, since the quartiles of nine waits are noisy. | `estimateSpread` uses the median of the pairwise distances. It halves the true range in 3% of such samples, against 16%. The margin is 3 bits. | 39 | 1,946 to 1,963 |

| not kept | result |
|---|---|
| The quartiles with a margin of 1 bit | 1,991 right causes, but `unseen-hidden-timeout-is-followed-by-inferred-ok` fails: nine waits favour the enclosing call by 8 bits. With the pairwise distances that is 2 bits. |
| The pairwise distances with 1 bit and their standard error | 1,960 |
| A stall from unexplained alarms alone, if no rule has them | Not built. A handler that sends an event after a constant delay would get a hung callee. |

**Tests.** `TestAlarmFollowsTheTimeoutOfAHandlerWhoseRuleLacksIt` and `TestOverdueAlarmsShowAHungHiddenCallee` failed before. `TestSpreadOfNineWaitsIsRarelyHalved` guards the estimate.

**Cost.** None in processor time that the 38 workloads show (330 and 326 s). Four of them lost one right cause each.

**The 11 causes that the early exits lost** ([bug-early-reply-of-parallel-calls.md](bug-early-reply-of-parallel-calls.md)) were not traced. That entry lacks the options of its five workloads, and the same seeds with 12 hosts, 1,000 messages a second
and 150 queries give other counts. With those options, the first two changes take them from 265 to 278 right causes.
