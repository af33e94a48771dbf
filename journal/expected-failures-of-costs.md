# Expected failures of open bugs that had none

| Bug | Test | What it shows |
|---|---|---|
| `hole-estimates` | `TestCompleteAnswerBesideAHoleHasTheTimesOfTheWholeCapture` | A `possible_loss` of a complete answer ends 2 µs earlier beside a hole of 0.8 s. |
| `mirror-outages` | `TestFaultyHostOfALinkInterruptionIsNamedUnderAMirror` | 6 of 24 answers name the faulty host, and 24 of 24 with a tap on each host. |
| `superlinear-queries` | `TestWorkOfAQueryOfFilesUnderWideSkew` | 2,839 computed results under skew, and 792 without. The products of two rates have no test. |
| `full-disks` | `TestBackfillDerivesNoRecordThatAFullStoreDrops` | A full store drops 782 to 1,369 records of a backlog, in 40 runs. The disk without a free byte is fixed; see bug-disks-fill.md. |
| `long-wait-reads` | `TestProfiledOutlierExtendsNoSearchBeyondTheTriggerOfASlowCall` | For a call 4 s after its trigger, the solver reads 12.25 s before that trigger under an outlier of 20 s, and 0.75 s under one of 5 s. It counts reads, not the status. |
| `mirror-agent` | `TestMirrorEncodesItsPeakRateOnHalfOfACore` | Splitting and encoding 250 ms of traffic took 246 to 794 ms in three runs on a loaded machine, against 63 ms. It depends on time, so it may pass. |
| `incident-grouping` | `TestCalleeThatHangsSinceBeforeTheWindowIsTheIncident` | The caller is `failing` if the call that it awaits began 3 s before the window. |

**`mirror-outages` is worse than the 4 points that were stated.** On seed 1, with 6 hosts and 3 a tap, `faulty-host` was 25% against 100% in `link-interruption`, 15% against 95% in `host-death`, and 23% against 96% in `host-reboot`.
In `link-interruption`, seed 2 and a site of 12 hosts with 4 a tap had 100%, and `7b392ee0` gave the same three figures. `stated-cause` was not lower. The cause was not examined.

**Beside a hole**, other complete answers of the same workload had an additional `possible_loss`, or a confidence of 0.9998 instead of 1.

## Not shown

- `long-wait-reads`. One profiled delay of 15 s or 30 s changed no status in 28 pairs of queries with a missing range 6 to 25 s earlier. An unexplained message was partial with and without it: for a call with another value than its trigger, the solver reads 36 s under either outlier. The slow first search depends on time.
