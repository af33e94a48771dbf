# Expected failures of open bugs that had none

| Bug | Test | What it shows |
|---|---|---|
| `hole-estimates` | `TestCompleteAnswerBesideAHoleHasTheTimesOfTheWholeCapture` | A `possible_loss` of a complete answer ends 2 µs earlier beside a hole of 0.8 s. |
| `mirror-outages` | `TestFaultyHostOfALinkInterruptionIsNamedUnderAMirror` | 6 of 24 answers name the faulty host, and 24 of 24 with a tap on each host. |
| `superlinear-queries` | `TestWorkOfAQueryOfFilesUnderWideSkew` | 2,839 computed results under skew, and 792 without. The products of two rates have no test. |
| `full-disks` | `TestBackfillDerivesNoRecordThatAFullStoreDrops` | A full store drops 782 to 1,369 records of a backlog, in 40 runs. The disk without a free byte is fixed; see bug-disks-fill.md. |

**`mirror-outages` is worse than the 4 points that were stated.** On seed 1, with 6 hosts and 3 a tap, `faulty-host` was 25% against 100% in `link-interruption`, 15% against 95% in `host-death`, and 23% against 96% in `host-reboot`.
In `link-interruption`, seed 2 and a site of 12 hosts with 4 a tap had 100%, and `7b392ee0` gave the same three figures. `stated-cause` was not lower. The cause was not examined.

**Beside a hole**, other complete answers of the same workload had an additional `possible_loss`, or a confidence of 0.9998 instead of 1.

## Not shown

- `long-wait-reads`. One profiled delay of 15 s or 30 s changed no status in 28 pairs of queries with a missing range 6 to 25 s earlier. An unexplained message was partial with and without it. The slow first search depends on time.
- `memory` and `mirror-agent` are bounds of the heap and of processor time, for which no counter of work was at hand.
