# One delayed message shifted a host's clock

**Found by** the comparison of cause-only answers with whole traces (`loss` and `outage-mix`, seed 2), which have fewer samples for each host. A whole trace is as wrong if a host has only one exchange in it.

| Sample | Offset that was stated | True | Now |
|---|--:|--:|---|
| A call that was retransmitted until its link returned, and got no reply | -1,803 ms, within 0.3 ms | -4.4 ms | A message that arrives nearer to the end of its block than to its send says nothing about the clocks. |
| A call and its reply that one tap each missed; the call's estimated time was 47 ms late | -48 ms, within 0.5 ms | -1.0 ms | If two estimated directions disagree by more than their uncertainties, the offset nearest to 0 between them is taken. |
| A retransmitted reply to a call that one tap missed | 217 ms, within 0.3 ms | -2.3 ms | The same, if a captured direction disagrees with an estimated one by 16 times the uncertainty of a transit. |

Each hid the delay, so a `stall` link named the wrong step or host. `TestMessageThatArrivesAtTheEndOfItsBlockDoesNotShiftTheClock` and two rows of `TestEstimateOffsets` failed before.
