# A healthy service with one worker was an incident while its callee hung

**Found by** an independent tester (a model) of the changes to incidents.

**How it showed.** A service handles one request at a time, and calls a server that is paused for 4 s, with a timeout of 200 ms. At 25 requests a second the service was `stalled` at 0.99, without `may_follow`, and listed before the paused server (4 of 4 runs).

**Cause.** `mayDelay` needed one call into the fault for every four requests that fail in the queue. One worker makes five calls a second at any rate of requests, although it waits for the fault all the time.

**Fix.** A component also waits for a fault if it calls into that throughout its silence, for at least a quarter of the requests that it completes meanwhile (`occupies`).
No packet shows when a caller gives up a call on a shared connection, so its share of time cannot be summed.

| "throughout" | result on the 222 faults of `bug-undelivered-calls-blame-the-callee.md` |
|---|---|
| Any call in each third of the silence | Two real hangs were absorbed as waiting. |
| Each third has a quarter of the calls of the busiest, counted at the ends of each symptom | No fault is lost, but the case failed 2 of 8 runs. |
| The same, with the calls of a symptom spread over its time | Chosen. No fault is lost. |

**Still open.** A silence of under about 3 s, or a timeout of over a third of it, is not covered. Nor is a backlog that outlasts the callee's fault by 2 s.
At a load of 170 on 32 cores the case failed 7 of 8 runs; in the three examined, the service's timeouts went on for seconds after the pause, or its calls came unevenly. It therefore stays an allowed failure.
Naming the caller of the calls that no rule explains gave 5 of 6 at a load of 120, which shows no gain, and was removed.

**Tests.** Two cases of `TestRelatedFaults`, and `tests/cases/engine-serial-worker-is-stalled-incident`.
