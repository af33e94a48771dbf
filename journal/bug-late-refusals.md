# Bug 10.5: collectors spend 9 s on a query and then refuse it

**Found by** an independent tester (a model), who reproduced two limits that the documents stated.

**How it showed.** In a failure storm, a cluster of the recommended size refused 25 to 80 of 120 queries, most only after 9 s. With 1.9 s of clock skew, collectors on one core refused 38 to 76 of 120 fresh queries.

**Cause.** The passes fall behind, so each query solves its tiles again, and the gate admits more queries than can finish. Under skew, `startTimer` (internal/cluster/coordinator/abandonment.go) discards attempts
until 5 s, which leaves the last one 4 s. See failure-storms.md and skew-cost.md.

**Fix.** Not fixed yet; no fix was attempted.

**Tests.** Both are allowed failures, in which a delay of the reads stands for CPU time; neither runs a storm or skewed captures. In `TestOverloadRefusesNoQueryAtItsTimeout`, 12 of 12 queries are refused after 9 s, and none of 3
at a tenth of the rate. In `TestFreshQueryThatFitsItsTimeoutIsAnswered`, a query that needs 5 s is refused, and answered without a watermark near its window.
