# The duration of CI

**Problem.** `.ci/run` took 20 minutes on 32 idle cores. Two packages were 14 of them: `search` with `-race` (8 minutes), and `engine/query` (336 s), whose slow tests were serial.

| Change | Gain |
|---|---|
| `-race` only for the search tests of builders, deadlines and concurrent scans | The rest are accuracy workloads on the same goroutines, and still run without it. |
| `t.Parallel` for the tests of `engine/query` over 2.5 s, and of `search` over 2 s | On three busy cores, 93 of the 456 s of `engine/query` remain serial, and its longest test takes 59 s. Tests with a limit in real time stay serial. |
| The linters run beside the first stage, and the three runs with `-race` beside each other | Not measured by itself. |
| The seeded schedules in virtual time leave the real-time stage | A pattern had matched them by accident, so they loaded the tests in real time. |

One run on 15 cores that other programs also used took 872 s: 376 for the packages, 31 for the clusters, 157 in real time, and 192 and 101 with `-race`, of which `search` took 125.
The first stage was short of cores; its longest serial packages are `frontend/httpapi`, `engine/observe` and `frontend/export`.

Shared fixtures were not built: `Simulate` takes about 2 s, and with parallel tests the longest one bounds the package.

## Tests that repeated a step

`TestOwnerIsAgreedAndHoldsEveryNewSegment` and `TestDerivedRecordsLiveBesideTheirSegments` had moved to virtual time, but still repeated their uploads after a slow collector. They have their first form again, and
the second now fetches each record once. `TestLeaderStaysWhileEveryDiskIsSlow` and `TestJoinFromACopyIsRefusedIfTheProbeOfTheOriginalFails` run in virtual time with one attempt. Each passed 10 of 10 runs.
