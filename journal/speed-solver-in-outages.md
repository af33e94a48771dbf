# The solver's cost in storms and outages

**Problem.** In a storm of 600 hosts the solver takes 10 cores, 2 of them for one host. In `host-death` three quarters of its states went to the searches for
stalls and waits. With a connection for each call and a model from spans, each tile of a dead server's caller used its whole budget (`pool-outage-cost`).

**Method.** `tests/cost/site -phase decisions`, with a temporary count of the states by caller and by the age of the run. Times of one binary vary by 25% on
the shared machine, so the variants ran at once, pinned to one CPU, which repeats to about 1%. Accuracy is that of `kilnsim accuracy` on 12 hosts: 14 storms, 32 outages
(eight scenarios, both applications and both models), 20 random outages from spans and 21 other workloads.

**Tuning seeds:** 4410, 101001 to 101007, and 101100 to 101219. `routes` is a recording of `examples/routes` (seed 101007).

**Diagnosis.** The storm's profile is flat: lattices 42%, loading the window 15%, confidences 13%, prices and exchanges 12%, the search for outages 6%. No line has 3%.
The outages had single causes.

## What each change gained

| change | gain by itself | answers |
|---|---|---|
| Blocked flows are searched directly after the first assignment, if two runs are implausible. Each tile of a dead host's caller had first probed for stalls and searched for waits, and then discarded both. | `host-death`: 6.1 to 2.4 million states; from spans 13.0 to 12.0 | The same bytes |
| After a wait, any wire message dates the rest of its fanout. If the first peer was dead, each other one had taken any of 40 messages. | `host-death` from spans: 11.9 to 6.4 million states (measured with all fanouts dated) | Equal within 2 causes of 3,000 |
| A scan bounds the density of an uncertain time by the width of its range, and the content of a message without fields by 0. | `routes`, dead server, from spans: 1.30 to 0.90 cores | The bounds are exact. More runs get the full beam before the budget ends. |
| A retry after a wait keeps 8 matches among many connection attempts, and the learner's assumed retry has no further retries. | The same: 0.90 to 0.43 cores | The same causes in both recordings |
| A hash table of replies replaces four maps; a host keeps the indexes of all tiles that it has just used; one replay and some bounds are skipped (measured together). | 4% on ordinary and on the hottest hosts | The same bytes for the table; the others are exact by construction |
| The horizon is the end of the capture. Calls before it had timed out, and absent messages had passed for stalls. | The ten hottest of 60 hosts, with the last tiles: 12.5 to 12.0 million states | A call at the end is open |
| A component is stalled only if it passes the gate of the search itself, and not because another does. | Not measurable | No change was traced to it. It follows from one false stall in a storm. |

## Not kept

| attempt | gain | why not |
|---|---|---|
| No search for waits at a high fault rate without a failed connection or a disturbance (the core of prototype 3) | 5% on ordinary hosts, 0 on the hottest | 2 of 4,112 causes, and 16 of 262 confident traces of random storms |
| A successful quiet run is not solved beside messages that only a failed one can send (in `9cdbf5bf`). A third of the storm's lattices are such. | 4% on ordinary hosts | Exact traces of twelve signalling storms fell from 1,092 to 1,073 (102000 to 102011, which thereby served to decide). Without it they equal the old ones. |
| A second solution starts from the congested intervals of the first | 3% to 8% of the states in three link interruptions | Too little for a change of answers; not scored |
| No widening of runs that ended before the focus | 0 | 8 of 445 exact traces |
| Every fanout is dated by its first wire message | As the row above | Exact traces 236 to 212 in `link-interruption`, random, spans, 101213 |
| Retries end at the beam's margin below the first attempt | 15% to 26% of the states in `routes` | Exact traces 433 to 357 in `host-reboot`, random, spans, 101153 |
| 8 or 16 matches for every retry after a wait | As with connection attempts only | Exact traces 433 to 349 there; confident causes 40 to 34 in 101201 |
| A beam of 16 for all states after a wait | 60% of the states in `routes` | Confident causes 438 to 426, and more wrong confident steps in six workloads |
| No assumed timeout of a connection attempt beside a revealed one | 1% | Nothing to gain |

A wrong guess: that one change would show in the states of a tile that uses its whole budget. It only moves more runs to the full beam, until the last cause is removed.

The exact bounds have one price. A run that got the reduced beam was capped at 0.9, which hid wrong steps: on the 20 random outages from spans, wrong confident steps rose from 677 to 755.
In the one that I read, they were hidden calls stated in place of calls on the wire.

## Result

The 150 largest hosts of the 600-host workloads (seed 4410), with the old and the new solver pinned to one CPU at once. The machine was saturated, so only the ratios count.

| workload | cores before | after |
|---|--:|--:|
| Storm, three runs | 11.10, 9.46, 10.89 | 11.00, 9.29, 10.72 |
| Healthy, one run | 2.49 | 2.46 |

So the storm gained only 1% to 2%, with the new paths of the accuracy fixes of the same day. [bug-confident-traces-of-outages.md](bug-confident-traces-of-outages.md) has the accuracy on unused seeds.

## What remains

A third of the storm's work did not go. A fifth of its states belong to runs that start before the focus, and three quarters of those find no message in it. A bound for each run, from
the calls that follow its trigger, might save 6%; it was not built. The tiles after a link's recovery still take up to 7 million states, in about eight rounds at their budgets.
A pool's tile takes 900 times the states of a healthy one (`TestWorkOfAPoolWithADeadServer`), since the retries that a mined rule may have fit any later attempt.
