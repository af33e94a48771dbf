# Late downtime turns expired time into `not_captured`

**Found by** an independent tester (a model) of the core; also in `170a731`.

**How it showed.** A second agent's time had expired when the first agent returned and uploaded its downtime. That time was then `not_captured`, which does not make an answer partial as expired time does.

**Cause.** Every segment that overlapped expired time renewed it, also an uncovered one.

**Fix.** Neither an upload nor a holder renews time for an uncovered segment.

**Test.** `TestLateDowntimeRenewsNoExpiredTime` failed before. The tester's script and its control pass.
