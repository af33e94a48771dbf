# live-timeline: a complete result became partial when a stopped agent resumed

**Found by** `kilnsim faults` (seed 30406, `lost-spool`, `wrong-timeline`). Its history was gone.

**Wrong guess.** That the timeline's merging of its queries dropped a missing range. 1,698 generated timelines that were complete beside a stopped agent
equalled both those of the whole captures and those with the lost time as `not_captured`. But the time of a lost spool stays `not_flushed`, with later data after it.

**Cause.** A repair needs a silent peer's tap only around its own losses, if its flows with that peer are continuous. Once the peer had any packet in the three tiles, the repair
named all that the peer lacked, for every tile that read it. So the dependency grew when data arrived. The visits were right; the status changed. `explain` did the same, more rarely.

**Fix.** The peer's packets no longer widen the dependency. What can change a repair anywhere in its tile is in `reader.recoveryMissing`: the coverage on which the times
of recovered packets depend, that of a peer whose clock is shifted or unknown, and the skew that prevents a recovery. It counts for that tile, for a tile with a reply to a call that it
recovered, and for one with a loss.

| Change | Complete results that changed, of 7,200 generated queries and timelines |
|---|--:|
| Before | 57 |
| Widen only if the peer has supplied a segment | 7 |
| Then only for tiles with any recovered packet | 2 |
| Only for the tile and the calls of that repair | 0 |

A second generator compares every observation under watermarks, then a hole, then all data, with one host ahead by 0 to 2.5 s. Before, 12 of 75 coverages failed. It showed:

| Difference | Cause | Fix |
|---|---|---|
| Under skew an event changed, although the observation named nothing | The peer's absent range was clipped to the loss without the offset, or with an unknown one | Such a repair depends on all that it read of the peer |
| `clock_skew` appeared in a tile beside the one that named the unflushed range (also seed 70059) | The skew counted for 350 ms around its tile, and the unflushed range only in it | Both have the scope of `recoveryMissing` |
| A `possible_loss` vanished; a regression of the first change | A hole reached into the next tile | A hole counts like a lost event |

**Left.** Under a skew of 1.9 s or more, 7 of 240 coverages had an observation that named no range under the watermarks and later named the hole, until that closed. The peer's packets
around it start searches for its clock. The events are equal, and so is the final result. A lost spool on such a host would keep that answer partial.

**Tests.** `TestCompleteResultDoesNotChangeWhenAnAgentResumes` and `TestObservationWithoutTransientGapNeverChanges` failed before. Tuned on their seeds 70000 to 70199.

## Absent coverage passed for clock skew

Seeds 70008 and 70029 (`wrong-missing`) named `clock_skew` at a skew of 1.9 s. The replay was at most 31 ms late, so that was not the reason. A peer's segment had no copy at the host, since the copy lay
in absent coverage 1.9 s later. Later packets gave the offset, and any large offset was named as skew. It is now named only if the segment is still missed under that offset.
`TestAbsentCoverageIsNoClockSkew` failed before for 23 of 75 coverages.
