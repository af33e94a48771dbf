# A pause passed for a shared call, and a test depended on the machine

`TestAccuracyOfRealApplication` failed in CI with a `stated-cause` of 79.6% against a floor of 93%. It recorded `examples/routes` in real time, and that
recording had 830 failures, where an undisturbed one has about 550.

My first guess was a stall in the test run that had spoiled the model from spans. It was wrong: both models score the same on each recording.
Twelve recordings of seed 101, four at a time on three loaded cores, gave three groups:

| recordings | failures | `stated-cause` at `5f4e611e` | at `0770c182` |
|---|--:|--:|--:|
| Four, with a collapsed application | 35,000 to 59,000 | 26% to 73% | not run |
| Four, with many stalls | 669 to 803 | 84% to 93% | 84% to 94% (three run) |
| Four, with few | 560 to 618 | 94.6% to 95.8% | 96.1% to 96.8% (two run) |

So the failure in CI came from the machine, but the comparison showed a regression of one to two points as well.

## The regression

When a paused process resumes, it refuses its queued requests together, with equal replies. The solver took that coincidence for one failed hidden call that they had shared,
although one request was for route 12 and the other for route 37. A shared call has one key, so the earlier request must now carry one of the values that the call takes from the
run's trigger, if it takes any.

| six of those recordings, both models (tuned on) | before | after | `0770c182` |
|---|--:|--:|--:|
| Wrong causes whose true origin is `RouteHeld` | 136 | 20 | 0 |
| `stated-cause` | 93.5% | 95.0% | |

Signalling `real-program` and `single-flight`, seeds 101 and 102, keep their causes. The 20 that remain were not examined.

## The test

| option | verdict |
|---|---|
| Lower the floors | Weaker, and no floor holds for every load |
| Record again after a stall | A retry until it passes |
| Store one recording (5 MB), and check only violations on a new one | Chosen. The floors rose from 93, 65, 85 and 90% to 96, 85, 94 and 95%, and one confident error is allowed instead of 20. It fails without the fix, at 95.4% |

What it no longer shows: a change of `examples/routes` or of the recorder that lowers accuracy without a violation.

Under many stalls, most wrong causes are reads that requests share and that time out. That is in `0770c182` too, and is known issue `7.5`.
