# The rounds that a tile does not need

**Problem.** General timeouts, retries and stalls had made the solver 1.1 to 2 times slower than `0770c182`, and tiles in an outage took up to 16 s. The targets were 0.8 µs an event,
2.5 µs in a storm and no tile over 250 ms. **All three were missed.** The solver is still about 1.1 and 1.2 times slower than that release.

**Method.** The engine solved the tiles of a workload in order on one thread, with the observations in its cache. The machine was saturated, so the builds ran at the same time on one core.
States were counted by kind of search. **Tuning seeds:** signalling 77 (120 hosts); 101 to 106 of both applications (12 hosts); outages at 1, 2, 101 and 102.

**Diagnosis.** In the storm of seed 77, an event took 8.0 states for the profiled explanation, 9.8 for probes of stalls, 10.4 for waits and 1.5 for widening. In an outage a tile built all
its lattices up to eight times (two solutions, three calibrations and one for congestion), and 85% of those states belonged to runs of earlier tiles. No function has 3% of a healthy profile.

## Changes

| change | gain by itself |
|---|---|
| No probe unless some component's suspects are a fifth of its runs | Probes: 0.17 to 0 states an event healthy, 9.8 to 0.6 in the storm (with the next row's restriction, later undone for probes) |
| The search for waits sees only the run's own and free events, and skips a successful run without a captured call | Waits: 0.57 to 0.14; 10.4 to 1.9 |
| Ancestors of a node are found through an index of its edges | The scan of all edges had been 10% of the storm; not timed alone |
| Overdue calls are listed once a tile, hashes are chained, and a tile without a flaw is not widened (together) | 2%; equal decisions |
| Calibration rebuilds only the lattices of slowed components, and a second solution starts from the first one's conditions | Narrow states of random storm 105: 31.5 to 27.7 |
| Runs that start before the focus have a third of a budget, except in widening | With all budgets halved too, four outages took 91 instead of 131 s. The final setting was not timed alone |
| The search for unknown timeouts ignores calls that a plausible run has awaited, and slow failures under a structure | It ran in 57% of the storm's tiles, for 8% of the time. Measured only with the next row |
| Indexes of the tiles that a host looks back to are kept, and no map lists the explained events | Allocation in a storm: 750 to 226 bytes an event, with the row above |

## On unused seeds

Signalling 31401, 120 hosts, three runs on a machine that was about 1.5 times slower than when idle. *Before* is the first commit without open wrong answers.

| | `0770c182` | before | after |
|---|--:|--:|--:|
| Healthy, µs an event | 2.41 to 2.76 | 2.95 to 3.12 | 2.78 to 2.84 |
| Storm, µs an event | 8.2 to 8.7 | 14.4 to 15.5 | 10.0 to 10.2 |
| Slowest tile of the storm, ms | 328 to 341 | 377 to 440 | 277 to 290 |
| Bytes allocated an event: healthy; storm | 12; 243 | 62; 750 | 17; 226 |

Seeds 31401 to 31408, 12 hosts and 80 queries; `c668fca4` against `7790721e`, so all other changes of that time count too. The loss of `exact` is not attributed.

| workload | `stated-cause` | `exact` | wrong confident causes |
|---|--:|--:|--:|
| `full`, signalling | 100 | 83.2 to 82.7 | 0 |
| `full`, random | 97.6 | 53.3 to 52.2 | 0 |
| `storm`, signalling | 95.1 (89 to 98) | 30.5 to 29.6 | 1 |
| `storm`, random | 85.2 to 85.1 (71 to 97) | 23.7 to 22.8 | 2 to 3 |
| `refusals`, random | 82.2 to 88.4 | 41.4 to 45.7 | 6 to 1 |

## Tried and dropped

Nine storms with 1,644 failures, unless another workload is named. These were settings of a scratch build.

| attempt | result |
|---|---|
| A margin of 7 bits at a high fault rate | 17% less CPU time and the same `stated-cause`, but 213 wrong confident steps instead of 106 |
| A margin of 9 bits, a failure beam of 64 and two calibrations | 19% less; 5 wrong confident causes instead of 2 |
| A beam of 24 for hidden failures, or of 40 for runs of other tiles | About 15% less; 3 and 1 points fewer confident causes |
| A base budget of 60,000 to 100,000 states | Half the time in two of four outages; 5 points of causes in another, and 2 of confident causes in storms |
| Half a budget for the earlier runs in widening too (`1f6eabc8`) | Random `hidden-hang` 102 from spans fell from 88% to 82%. Near-equal settings gave 83% to 89%; the final one was not run on it |
| Probes that see only free events (`525b6654`) | A false stall in signalling `hidden-hang` 101. A larger budget for the probes of earlier runs gives it too |
| No search for waits for any successful run with one extreme delay (`525b6654`) | `TestDelayOfAHiddenStepIsNotAssignedToOneComponent` failed: such a run can have taken another's call |
| An outer beam of 16 or 24 for failing runs, to spare their widening | Up to 15% more states |
| Lifting the cap of 0.85 outside storms (counted, not built) | 1 of the 52 causes at that cap was wrong, which is four times the limit |

## Not built

- **No probe for suspects whose lattice was cut** (`isSuspect && !p.isCut[run]` in `mayHaveStall`). It takes signalling storm 101 from 111 to 63 states an event, and with narrower wide beams
  lost no cause in eight outages. It was not run against `TestAccuracyInOutages`. This is the next step.
- **Each run once.** A tile that starts from the previous one's decisions depends on all earlier tiles, or with a reset in each slot costs a cold query 4.5 solves instead of one. Of the
  earlier runs in a storm, a half to two thirds send nothing in the focus, but only their lattices show that.
- **Equal requests as one class**, which needs a shared lattice and another assignment, and **a direct path for uncontested runs**, which would be a second executor for at most a sixth of a healthy tile (estimated).
- The set-up of a tile needs no work: one of 32 events takes 40 µs.
