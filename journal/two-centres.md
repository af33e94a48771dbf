# Two centres and a tiebreaker

## Problem

With two zones, one has the majority of the voters, and its loss needed `--recover-catalog`. An acknowledgement could also rest on two copies in one zone.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where is the tiebreaker recorded? | A flag in the roster; a list beside it | Beside it. About 40 places count the roster's silent members or rank them, and none had to change. |
| May it lead? | Never; with a leader's duties; until it has transferred the leadership | The last. An entry that was committed on the lost zone and the tiebreaker is in no other log, so only it can be elected (`TestTiebreakerPassesOnItsEntriesAndTheLeadership`). |
| When do copies in one zone suffice? | After a catalog entry says so; when this collector cannot write to the other; when no collector of its zone can | The last. An entry needs a detection and an election, about 1 s and 1 to 2 s, which misses the target of 2 s. One collector's view would let its own broken link weaken the promise. |
| Does that rule need a tiebreaker? | Always with zones; only with one | Only with one. The death of a zone's only collector would otherwise stop acknowledgements for over the promised 1 s. |
| How many voters? | Five from five members on | Three where five would have their majority in one zone, as with zones of 3, 1 and 1. |

The price of needing no catalog entry: the survivors cannot rule out that the silent zone still acknowledges, so takeovers wait for an operator.

## Result

In virtual time, with 3 + 3 collectors 20 ms apart and a silent loss (`TestLossOfOneOfTwoCentresNeedsNoOperator`), the longest wait for an acknowledgement was 1.07 s, whether or not the leader was lost.
Every query was `complete`, the slowest after 0.6 s.

On real processes, five schedules of `zone-loss` had no violation (seeds 30100 to 30102, 30504 and 30505). They do not check the two times.
