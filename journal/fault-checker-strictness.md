# The strictness of the fault checker

[Second readings](second-readings-of-storms.md) found two rules weaker than at `c668fca4`.

## The bounds of tap loss in a partial timeline

A timeline names a request that every tap missed as `not_captured`, in acknowledged time. The rule accepted that only if the whole captures gave the same range. Seed 30301 failed it by 0.13 ms, and the rule
then accepted any overlap. The range is narrowed to the loss bursts, which the packets recovered from any peer reveal. So an import of a third host changes it, as P7 allows: the old rule compared different captures.

| Option | Outcome |
|---|---|
| Name the whole tile | Rejected: 250 ms instead of about 20, and the estimate can still move into another tile or out of the window |
| Name the absent third host instead | Rejected: on a site with one uncaptured host, no timeline would say that every tap missed the request |
| Require exact bounds, from the offline timeline without the hosts that had not been imported | Chosen. A range that is 1 ns longer fails, and so does the same range after the import. Live agents get no exception |

## Answers that an overloaded collector reduces

They were checked for neither bytes nor deletions. The checker now requires that they name exactly the tiles of their unexpanded steps, removes those ranges, and applies every rule to the rest
as the answer of a `cause_only` query. `TestPlantedWrongResultsAreViolations` has five such cases.

## Two false alarms

| Seed | Violation | What was true | Rule now |
|---|---|---|---|
| 70149 | `wrong-timeline`: a complete timeline lacked an event | Its sender's tap had missed it, and its receiver had not been imported. The oracle without that host gives the same bytes | A complete timeline must equal the oracle's for the whole captures, or for those that had been imported at some time during the request |
| 71102 | `wrong-missing`: a range was one tile shorter than the oracle's | The query had the watermarks of its start. One segment had been sent 1 ms before that and was acknowledged later, so no view by the time of sending had them | The views by the time of acknowledgement are tried too, for exact bytes |

The first rule was also applied to answers and exports. A second reader (a model) rejected that, since no seed needs it, and it was removed.

For the first, naming every uncaptured peer around each loss was rejected: that is what makes 42 to 72 of 200 answers partial beside a silent agent, against 8 to 17 beside an uncaptured host ([absent-hosts.md](absent-hosts.md)).

## Undated loss under a skew below the limit

In seed 70226 a host was 1.9 s ahead, and its mirror was paused before its first packet. Its peers' packets from that time cannot be recovered, since no earlier packet dates them. The manual says that
the answer is then partial. It named `clock_skew` without a detail, which the text output explains as over 2 s, and the rule allowed that reason only above 2 s.

| Option | Outcome |
|---|---|
| Recover them by the offset of later packets | Not built. The tile to which they belong has no traffic, so every idle pair of hosts would read 2 s more on both sides, and wait for it |
| Name the time to which they belong | Not built. That tile does not know of them, and the one that does is too far to require it |
| State the real condition in the detail, and accept only that detail, on a paused host, within the injected skew of the pause | Chosen. It is an exception that the rule did not have. Final answers are still compared in every byte |
