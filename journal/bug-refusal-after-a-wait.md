# Refusals came after seconds, and outlasted the overload (10.5, 19.5)

**Found by** the study of 600 hosts on separate machines, and by the expected failure that [admission.md](admission.md) had left.

**How it showed.** An overloaded collector refused queries after 1 to 9 s. For 30 s afterwards, an idle one refused large queries by an estimate of the overload.
In a storm, 59 to 80% of the answers had only their causes.

**Causes.**

- A query was judged whenever it changed its class or had waited 4 s, which can be at any age. Nothing predicted its end.
- The estimates did not record that they had been measured on shared cores.
- One whole trace of over 0.8 s made a shedding collector prefer causes for 10 s, and a storm always has a few.

**Fix** (`slow_queries.go`). At an age of 0.9 s, the admission divides the slow queries in progress by their measured throughput. It refuses the query, or takes
its causes, if that exceeds three quarters of the remaining time. Otherwise no limit of a queue applies to it any more. A query that arrives at an idle collector
discards the estimates of an overload. Causes are preferred only while over a quarter of the whole traces are slow.

On the virtual clock of `admission_test.go`. "Late" counts the refusals and timeouts after over 1 s.

| cores; cost; cost of the causes; interval | queries | answers, before | after | late, before | after |
|---|--:|--:|--:|--:|--:|
| 1; 1 s; none; 250 ms | 240 | 41 | 41 | 10 | 0 |
| 1; 2 s; none; 250 ms | 60 | 5 | 5 | 15 | 1 |
| 1; 6 s; none; 1 s | 30 | 5 | 5 | 5 | 1 |
| 1; 400 ms; none; 40 ms | 1,000 | 107 | 106 | 12 | 0 |
| 5; 3 s; none; 100 ms | 300 | 36 | 36 | 26 | 5 |
| 5; 2 s; 1 s; 100 ms | 300 | 19 | 51 | 146 | 0 |
| 5; 2 s; 700 ms; 200 ms | 300 | 257 | 264 | 7 | 0 |

The "after" columns precede the last three rows of the next table. With a tenth of the traces slow, 200 of 200 answers are whole, against 44.

| Wrong guess | What happened | Now |
|---|---|---|
| The age of a query is work that it has done | In a flood of cheap queries it had only waited: 81 refusals were not immediate | Only the time since the last answer counts |
| An unknown cost is twice the work so far | Four queries of 1 s on one core got only their causes | The work so far |
| A query lacks cores only if they are saturated | Three of five cores ran the medium class, and its queue still refused after 4 s | A waiting medium query counts too |
| Reduced queries deserve their whole trial of 0.5 s | The trials took every core: 5 answers | A fifth of it while slow queries wait |
| Work without an answer bounds the cost | Ten queries of 200 ms shared a core, and four were refused | Only while a query has been demoted |
| The reset of an idle collector's estimates is harmless | After it, trials took half of the core of a query of 6 s, which timed out | A refusal marks the medium class as flooded |
| Estimates may expire a second after the last slow query | A burst directly after an overload lost 4 of 10 queries | They are discarded when a query finds none in progress |

**Tests.** `TestEveryRefusalOfASustainedOverloadComesWithinASecond` was an expected failure. The three tests of `slow_queries_test.go` fail without the fix.

**Open.** While no query has ended, a cost of several seconds is underestimated, so a few of the first queries are refused late. Queries that wait for a slow disk on idle cores
look like those behind one stall, which must all be answered, so they still time out (`TestOverloadRefusesNoQueryAtItsTimeout`). So does a single query that needs over 9 s.

## At full size the storm is not fixed

A storm of 600 hosts on 24 cores (seed 4410; 392 queries in each run). The cores were saturated, and each collector had skipped the decisions of at least half of its tiles.

| admission | complete | partial | refused | p50 / p99 |
|---|--:|--:|--:|--:|
| As it is | 2, 61 | 6, 270 | 384, 61 | 0.9 / 9.0 s, 1.0 / 9.0 s |
| No preference for causes, and three times the work before a demotion | 96, 74 | 267, 235 | 29, 83 | 0.6 / 3.6 s, 0.7 / 6.6 s |
| That, and twice the limits of running queries | 64 | 280 | 48 | 1.2 / 7.5 s |

The runs of one row differ more than the rows, so no variant was kept. Queries cost about 400 ms each, since they solve the skipped tiles, and so exceed their share of the cores. Most refusals came at
once from a standing queue, but over 1% of the queries still ran into the timeout. In the first run the deltas fell 34 s behind; why was not found.
