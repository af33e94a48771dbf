# The incident metric alerted for healthy callers during a link outage

Found by an independent tester (a model) of the follow-up. Case: `followup-live-metric-blames-waiting-callers`, which showed it in 4 of 4 runs of three collectors.

**Wrong guess.** That the solver, at the end of the flushed data, takes the caller's failure for its own. Capture files cut 4, 8, 12 and 16 s into the outage give only the right incident, and a
build that logged every such attribution had none for those callers.

**Cause.** The failures came from the entries of the callers' own callers, whose chain of causes ended at the message that they had received. The sender's entry was not in the block yet, probably because a connection attempt
takes 4 s to fail. `incidents` builds such entries; the metric reads only stored blocks. The incident had half the confidence, which the metric does not show.

| option | verdict |
|---|---|
| Omit the symptoms of a host that is not indexed | Not built. A lasting partial fault would then end at each block's edge, and its alert would flap. |
| Omit each incident with `may_follow` | Not built. In one run the callers appeared 3 s before the link's incident. |
| Omit a `failing`, `slow` or `stalled` incident while its host's findings can still come, for at most 30 s | Chosen (`NeedsAlert`). The case then held in 2 of 2 runs, and its control in 1. |

Test: `TestAlertAwaitsTheFindingsOfItsHostForALimitedTime`. It uses the new method, so only the case was seen to fail without the fix.

**Cost.** The alert for a component whose own agent or index lags comes up to 30 s later. If the lag lasts longer, a healthy relay is still stated.

**A related fault.** A `not_indexed` range was taken for an absent capture, so an interrupted link was `host_unreachable` while its entries were preliminary. Test: `TestUnindexedCaptureIsNoSignOfADeadHost`.
