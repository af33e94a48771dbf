# The missing ranges of an answer overlapped

**Found by** `kilnsim faults --seed 88032`. It is a race, and a later run of that seed on the unfixed build did not show it.

**Cause.** Ranges are merged if they have the same host, reason and detail. `describeAgents` then gave all ranges of a host that were `not_flushed` one detail, and did not merge them again.

**Fix and test.** It normalizes its result. `TestRangesThatGetTheSameDetailAreMerged` has two overlapping ranges that differ only in their details.
