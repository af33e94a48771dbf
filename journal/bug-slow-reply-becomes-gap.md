# The captured reply to a slow call was replaced by a gap

**Found by** a model, which compared each lost reply of simulated workloads with the later captures. It is the remainder of [bug 5.2](bug-answered-call-is-unanswered.md).

**How it showed.** In 90 s of `long-activations` (8 hosts, seed 9), `FindReply` gave 5 calls a lost reply although theirs was captured 28 to 30 s later.

**Cause.** A hole of one reply with two open calls is only *probably* too short if replies vary in size, so the search for both ended after 1.5 s.

**Fix.** At that time `hasSurplusCall` counts again. If more calls lack a reply than the smallest replies would fit, the search continues.

**Test.** `TestSlowCallBesideAHoleHasItsCapturedReply` failed before.

**Cost.** Each lost reply on `binary` TCP reads about 2 s of observations. The call whose reply was really lost now waits for the slow one.

**Left (`slow-reply-gap`).** One of the 5 remains, as an expected failure of that test: its hole of 38 bytes is one reply or two small ones, and the captures are identical until the late reply.
