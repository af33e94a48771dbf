# One scheduler

## Problem

Sixteen unfiltered windows on four collectors of two cores stalled the cluster. Each selected message and each call had a goroutine, five separate budgets
allowed 3.5 times the cores, and heartbeats and the deadline's timer waited behind them.

One run of each, with 60 hosts replayed live and five small queries a second, on a shared machine:

| | `90afa06` | with the scheduler, before deltas |
|---|---|---|
| Large queries | all refused after 10.1 to 13.4 s | 4 complete in 4.9 to 5.8 s, 12 refused after 4.1 s |
| Small queries | p50 3.7 s, longest 12.4 s, 25 of 50 refused | p50 73 ms, longest 2.4 s, none refused |
| Most goroutines on a collector | 119,255 | 334 |
| "collector is down" | 18 | 0 |

The batched lookups, the scheduler and the move of lookups to the coordinator ([derived-records.md](derived-records.md)) came in one commit, and were not measured apart.

## Design

A task holds a core, and lends it while it waits. Holding it through a wait deadlocks two collectors that wait for each other's packets, and a limit on the tasks
*in progress* does the same, so callers bound their own concurrency. Tasks that resume precede new ones, since a small query may be waiting for their result.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Large queries belong below decisions | On three saturated collectors at 600 hosts they got 1 s of core time in a minute. All 31 windows and 49 of 602 failures, which had been demoted, were refused after 9 s. | Queries precede the passes, and deltas take over once they are 1 s late. With the next row: no refusal, and a failure's median fell from 262 to 78 ms, while other changes saved 1 of 19 cores. |
| Resumed tasks may overbook the cores twice, to save a context switch | 400 passes resume in bursts, so the run queues were never empty. | No overbooking. |
| Demote a query after 0.5 s | Under a flood of small queries, one that had only waited was demoted, and starved for 8 s. | Demote by counted work. |
| A queue may hold what starts within 1 s | At 300 queries a second the admitted ones waited 3 s, and 17 a second were answered within 1 s (four collectors). | A standing queue holds 8: 259 a second (three collectors of three cores). |
| Background calls can always wait 10 ms for a batch | Under 2.5 s of skew a tile makes dozens of serial calls, and queries waited for it until they were refused. | Only a tile's first three rounds are batched, and exchanges are cached: the longest query of fault seed 31 fell from 7.4 to 4.6 s. |
| Lagging decisions should catch up for 15 s | Their observations had left the memory, so catching up cost more than keeping up. | They skip after 6 s. Not measured alone. |

Leaving three quarters of the cores to a small query while the passes have slack was not measured alone either.

## Floods of small queries

On four real collectors at 600 hosts, 400 queries a second gave a goodput of 100 to 130 on 22 of 32 cores. The flood starved the passes, which skipped
tiles. Queries of the skipped time then cost 1,000 tiles each, so that 100 a second kept the passes starved.

The rows below are single runs of two local collectors with `GOMAXPROCS=4`, 120 hosts (seed 77) and 700 queries a second for 12 s. Other jobs kept the
machine at a load average of 19 to 26 and changed the cost of a query between the rows, so only the lag and the shape of the waits compare.

| Build | Cores in use, of 8 | Answered a second | Their p50 / p99 / longest, ms | Lag of deltas; of decisions |
|---|--:|--:|--:|--:|
| A share for late deltas, chosen when the task is submitted | 7.1 | 356 | 74 / 1,574 / 3,035 | 9 s; 9 s |
| Tasks ordered by the age of their query, and promoted while they wait | 5.0 | 156 | 203 / 989 / 1,141 | 2 s; 13 s |
| Half of the cores for both late passes; short blocks resume at once | 7.7 | 171 | 199 / 675 / 758 | 1.75 s; 2 s |

The goodput of the first row is higher because the passes had stopped.

| Finding | Change |
|---|---|
| A pass chose its priority when it submitted a tile. Under a flood it waited forever at the normal one, and the share of the late one stayed unused. | The scheduler promotes a task 0.75 s after its due time. |
| A query that resolves links makes hundreds of lookups in sequence. Each went to the end of a queue of 120, so it took 3 to 4 s and held its turn. | The queues are heaps by due time. |
| Tasks held cores for 2.2 times their processor time. Each read from the page cache gave the core away and queued for it again, and the core was idle during each wake-up. | A block under 0.5 ms resumes at once, and small queries may run one task more than there are cores. |
| Resuming tasks and late deltas ignored the cores that a small query reserves, and the reservation lapsed between two of its tasks. | The reservation lasts from admission to the answer, and applies to resumption. |
| The passes of all hosts start together every 250 ms, and took every core for 40% of the time. | Work with slack keeps to two thirds of the cores. Not measured alone. |
| A refused query had already confirmed the catalog and built a session. | It is refused first: 2 ms at the median. |
| With a target of 250 ms, the newest-first order left the oldest queries waiting for a second. | That order needs a mean latency of 1 s. |

Running background work on threads of a lower kernel priority would give true preemption. It needs more Go processors than cores, which also doubles the garbage
collector's share, and such a thread can hold the cache's mutex. Not built.

### The share of the passes

With half of the cores for late passes, four real collectors answered 135 of 500 queries a second without a collapse, but skipped a third of the decisions, and admitted
queries waited 0.23 s in the queue. The share counts tasks, and a granted task also waits for a processor, so late deltas held cores for five times their processor time. At
5M messages/s on eight collectors the same half was too much: decisions were always late, and 23 of 26 windows reached their deadline.

The share now follows a token bucket of the queries' busy time, and a flooded gate keeps two queries waiting instead of eight. The runtime has a quarter more processors than
cores. More would let the garbage collector's idle workers take processor time from queries. These three were not measured apart.

The local flood above then had 233 answers a second with waits of 105 / 409 / 474 ms, the slowest at its onset, and a lag of 2 s. It used 8.8 cores, since the spare processors also exceeded
an explicit `GOMAXPROCS`. They no longer do.
