# A waiting caller with a skewed clock was an incident

Case: `review-skew-blames-waiting-caller`, found by an independent tester (a model) that reviewed the code. With its clock 0.7 s ahead, a gateway that waited for a stalled service was `slow` at 0.99. At 1.5 s the real fault was stated as its consequence.

**Cause.** `fault.delays` compared the gateway's silence, on the clock of its caller, with the gateway's own calls, on its clock, within 0.5 s.

| option | verdict |
|---|---|
| A tolerance of 2.5 s | Not built. The case's README shows that a fault would absorb separate ones. |
| The offset of every pair of hosts in each block | Not built. Only this comparison needs one. |
| Take the offset from the unanswered call itself, which both taps have | Chosen. A `NoReply` symptom stores it, and the silence is compared on the clock of its own host. |

The case holds at both skews, and its control too. Tests: `TestSymptomHasTheClockOffsetOfItsSuspect`, and "a queue on a host whose clock is ahead" in `TestRelatedFaults`.

**Cost.** One integer for each stored symptom, and one lookup to build it.

**Still open.** `startsWith` and `explains` compare the clocks of different witnesses as they are. The offset is 0 if the callee's tap has no finding for any call of the symptom.
