# Bug 10.5: collectors spend 9 s on a query and then refuse it

**Found by** an independent tester (a model), who reproduced two limits that the documents stated.

**How it showed.** In a failure storm, a cluster of the recommended size refused 25 to 80 of 120 queries, most only after 9 s. With 1.9 s of clock skew, collectors on one core refused 38 to 76 of 120 fresh queries.

**Cause.** The passes fall behind, so each query solves its tiles again, and the gate admits more queries than can finish. Under skew, `startTimer` (internal/cluster/coordinator/abandonment.go) discards attempts
until 5 s, which leaves the last one 4 s. See failure-storms.md and skew-cost.md.

**Fix, in part** (internal/cluster/coordinator/congestion.go).
- Once an attempt has run for 3 s, only as many slow attempts run as were answered in 3 s, and at least 2. The others are suspended with their cached tiles, and refused when 3 s remain.
- For 12 s after such a refusal, a query is refused after 0.5 s if more slow ones are in progress than were answered in 6 s.
- The only query in progress no longer waits for later watermarks after a slow attempt.

Each row is one run of 120 queries, 4 a second, on three collectors of a shared machine. Only rows of equal load average ran at the same time. The skew runs share one core, and the storm runs two.

| Load | Build | Load average | Answered | Refused within 2 s | Refused after 9 s |
|---|---|--:|--:|--:|--:|
| Skew, 22 hosts | Before | 16 | 70 | 0 | 50 |
| | After | 16 | 33 | 61 | 14 |
| | After | 12 | 50 | 55 | 7 |
| Storm, 60 hosts | Before | 32 | 3 | 0 | 115 |
| | Suspension, with refusals only from its queue | 32 | 2 | 14 | 29 |
| | After | 13 | 50 | 35 | 5 |

**Cost.** Under skew an overloaded cluster answered about half as many queries as before, while its passes skipped half as many tiles. Of three or more queries that all stall for over 6 s, only two are answered.

**Tests.** `TestOverloadRefusesNoQueryAtItsTimeout` and `TestFreshQueryThatFitsItsTimeoutIsAnswered` were allowed failures. `TestSustainedOverloadRefusesEarlyAndEnds` and `TestQueriesThatAwaitOneStallAreAllAnswered` use a simulated clock.

**Open.** Nothing predicts the cost of one query, so those that keep running can still reach 9 s (`TestQueriesBeyondTheCapacityAreRefusedEarly`). Recovery was not measured on a real cluster.
