# What the fixes since `43e9737f` cost

The last two series of fixes each added 40% of processor time, so each fix here had to keep healthy traffic off its new paths.

**Method.** `shared/studies/site-benchmark.sh` with `--failures-only`: 600 hosts at 1.5M messages/s, four collectors of six cores, scenario `full`, the unused seed 72100. Three alternating runs on an AMD EPYC virtual machine of 32 cores that ran nothing else.
The new build is `1b095124`. The later fixes, of regressions in the solver, the restore, fragments and blocked flows, are not in it.

| | `43e9737f` | `1b095124` |
|---|---|---|
| Cores | 19.2, 18.1, 18.3 | 19.4, 18.7, 19.1 |
| Seconds that the virtual cores waited for their host | 221, 6, 63 | 37, 3, 29 |
| Failure p50, ms | 40, 24, 28 | 31, 27, 28 |
| Failure p99, ms | 285, 78, 106 | 100, 84, 99 |
| Largest collector, MiB | 3,678, 3,806, 3,612 | 3,696, 3,585, 3,738 |
| Derived bytes a message, all copies | 4.3, 4.9, 4.7 | 5.8, 5.6, 5.9 |
| Right cause within 1 s | 392 of 392 in each | the same |

The median rose by 4% of the cores, and every pair shows a rise. Derived data grew by about a quarter; the successes in the search index are the likely cause, which was not traced. Every accuracy figure was equal, and no answer had a violation.

Neither cost has been won back. Not measured: a storm, windows, an outage at this size, and each fix by itself. The journal entry of each fix has what was measured on small inputs.
On starved cores the live search index seems to lag more than the release's: in three pairs, 9, 6 and 8 of 10 searches were `not_indexed`, against 4, 2 and 7. No cause was found.
