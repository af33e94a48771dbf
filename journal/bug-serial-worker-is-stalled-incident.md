# A healthy service with one worker was an incident while its callee hung

**Found by** an independent tester (a model) of the changes to incidents.

**How it showed.** A service handles one request at a time, and calls a server that is paused for 4 s, with a timeout of 200 ms. At 25 requests a second the service was `stalled` at 0.99, without `may_follow`, and listed before the paused server (4 of 4 runs).

**Cause.** `mayDelay` needed one call into the fault for every four requests that fail in the queue. One worker makes five calls a second at any rate of requests, although it waits for the fault all the time.

**Fix.** A component also waits for a fault if it calls into that throughout its silence, for at least a quarter of the requests that it completes meanwhile (`occupies`).
No packet shows when a caller gives up a call on a shared connection, so its share of time cannot be summed.

| "throughout" | result on the 222 faults of `bug-undelivered-calls-blame-the-callee.md` |
|---|---|
| Any call in each third of the silence | Two real hangs were absorbed as waiting. |
| Each third has at least a quarter of the calls of the busiest | No fault is lost. |

**Tests.** `tests/cases/engine-serial-worker-is-stalled-incident`, and two cases of `TestRelatedFaults`. A silence of under about 3 s, or a timeout of over a third of it, is not covered.
