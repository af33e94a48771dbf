# 18.2: a hung hidden callee of a real application was missed

**Found by** a measurement for `outage-targets`. The order application of the outage cases (13 Python processes on kernel TCP and UDP, in 8 namespaces, 30 requests a second) was profiled for 12 healthy seconds,
without a structure. Then one of seven processes was stopped, or one of four hosts powered off, for 5 s. A cause is right if it is a call to that process or host. The machine was saturated.

**How it showed.** The three hidden callees had 85% to 88% right causes, and the other eight faults at least 99%.

| cause | fix | right causes of the three, of 259 |
|---|---|--:|
| | Before | 225 |
| A window with one such request shows no stall, and its failure is plausible, since an unprofiled reply can have any delay of the model. | A window with at most three suspects also counts the equal overdue failures directly before it (`countEarlierSuspects`). | 238 |
| A busy caller passed a late failure on after more than 1.5 ms. Those waits revealed a timeout of its own call, just after the reply. | A late failure reply that no failure directly follows takes the next one of its receiver, within a sixteenth of its wait. | 247 |
| On an idle host, two open requests pass for a pause of the process. That explained the wait, so their runs were no suspects. | A run with an overdue failure reply and no other captured message is one. The probe still weighs the pause. | 255 |

The third cause came from a second set of recordings, which it took from 258 to 272 of 277. A third set was not tuned on: all eleven faults have 1,524 right causes of 1,534 (release `43e9737f`: 1,489), each at
least 95.8%, and no confident cause is wrong. The application has no proxy program, no real database and no gRPC, and its profile is a message log, not spans.

Not kept: any slow failure beside a stall starts the search for timeouts. More tiles then had the timeout, but no cause of the recordings changed.

On 39 simulated outages from spans (the tuning seeds of [bug-alarms-without-their-timeouts.md](bug-alarms-without-their-timeouts.md)), right causes went from 1,963 to 1,961.

**Tests.** Both forms of `TestSparseTimeoutsShowAHungHiddenCallee` and `TestSlowlyPassedFailuresRevealNoTimeout` failed before.

**Cost.** An overdue failure without a known timeout reads back to the previous success of its handler, for at most 8 s or 2,000 events.

**Left.** The first failures of a hang, whose window still holds mostly successes, are stated as the caller's own at about 0.5.
