# Expiry turns a partial answer into a complete one

**Found by** an independent tester (a model) of the core; also in `170a731`.

**How it showed.** A query for a silent component was partial while another host showed a common capture filter, and complete once that host's time had expired.

**Cause.** `listCommonFilterSigns` kept only those missing ranges of the witness that could still arrive, so expired time counted as time without a sign.

**Fix.** It keeps every unreadable range.

**Test.** `TestQueryOfASilentComponentNamesItsExpiredWitness` failed before the fix. The tester's script and its control pass.
