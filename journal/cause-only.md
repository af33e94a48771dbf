# Stating a cause without the whole trace

## Problem

A trace of a failure at 600 hosts needs about 60 tiles, and most of its branches have succeeded. `--cause-only` must state the same cause from fewer.

## Options

| option | outcome |
|---|---|
| Follow only the selected message, its ancestors and its failed calls | Not the same cause. The cause starts at the *outermost* failure, and a branch that succeeded can hold a nearer one. A timeout's cause is often a call that succeeded late. |
| Defer each message that has succeeded for its sender, and expand in rounds what can change the cause | **Chosen.** |

A round expands a deferred message if
- its receiver's run can hold a failure that ranks with the outermost one, or before it;
- a caller that got no timely reply has waited for it, also through hidden steps;
- two outermost failures on different hosts are so close that more clock samples can change their order;
- a call under a timeout, or its reply, was long in transit, so that its clock offset needs other samples;
- it is selected, or another lookup has reached it.

Last, expanded branches without a failure are cut again, so the answer does not depend on the order of lookups. A trace without a failure is read whole and then cut: the option saves nothing there.

## Results

In one process, on seed 77 (means, on a loaded machine):

| | whole | cause only |
|---|--:|--:|
| Tiles restored, 600 hosts | 59.7 | 11.2 |
| CPU ms, 600 hosts | 48 | 12 |
| CPU ms, storm at 300 hosts | 140 | 76 |

A storm gains less, because more of each trace lies under a timeout.

## Wrong guesses

`TestCauseOnlyStatesTheCausesOfTheWholeTraces` with `-cause-only-scenarios all` found four differences on seeds 1 and 2.
Two came from stopping at a hidden step on the way to a timeout. Two were [a wrong clock offset](bug-one-sample-shifts-clock.md), which whole traces had too.

Seeds 30401 to 30408 were meant to confirm that, and showed five more differences in 736 workloads:

| difference | now |
|---|---|
| A `stall` link, three times. A retransmitted call or reply was the only clock sample of its host | A trace with such an exchange under a timeout is read whole. A late reply no longer shifts a clock if its call's time is estimated. |
| A `queued_behind` link that the whole trace withheld, for a blocked flow after an event | No caller waits for what follows an event, so the whole trace states it too. |
| A confidence of 1 instead of 0.5 (`real-program`, 30406) | An error of the whole trace; see below. |

Afterwards, 367 of the 368 workloads of seeds 30411 to 30414 agreed. The other had the same origin and links, at 1 instead of 0.5.
At some seeds `field-links` has nothing to cut, which the test reports too.

## A confidence of 1 instead of 0.5

The first guess was a timing mismatch in a branch that had succeeded, which only reading that branch could find. It was wrong: the trace had no mismatch, and
a mismatch bounds only a cause whose origin is in the same run.

The whole trace had wrong times. A tile had chosen a path in which an open call succeeds before the run replies. The call's reply came 1.3 s after the run's own, and
assembly made it a predecessor of that. Ordering the trace then moved every later step, captured ones too, by up to 2.6 s. The root's failure so seemed to follow the
failure reply of a timed-out call, which bounds a cause at 0.5. Without that branch the times were right.

Replay now drops a dependency on a reply that was captured over 20 ms after a dependent send, and gives its call at most 0.5. The comparison also checks that no send
lies over 50 ms after its capture. That failed on seed 30406, and on 30404 of `outage-mix`, where the causes had agreed.
At 300 messages/s a host (seeds 70104 and 70105) it found hidden steps that a lost message, a nested timeout or a spliced order had dated after a captured send which follows them. That send now bounds them.
Workloads with a shift fell from 10 to 3 of about 180, each under 100 ms, and none has different causes: a lost reply whose call arrived late, a wrong clock offset on a slow link, and one that was not examined.

All scenarios take two minutes, so the default is seven of them.
