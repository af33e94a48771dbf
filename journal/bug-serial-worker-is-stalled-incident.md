# A healthy service with one worker is an incident while its callee hangs

**Found by** an independent tester (a model) of the changes to incidents. It is open, under `incident-hosts`, and no fix has been tried.

**How it showed.** A service handles one request at a time, and calls a server that is paused for 4 s, with a timeout of 200 ms. At 25 requests a second the service is `stalled` at 0.99, without `may_follow`, and listed before the paused server (4 of 4 runs).

**Cause, from reading.** `mayDelay` needs one call into the fault for every four requests that fail in the queue. One worker makes five calls a second at any rate of requests, although it waits for the fault all the time. The share of its time, not of its calls, is the evidence.

**Test.** `tests/cases/engine-serial-worker-is-stalled-incident`, as an allowed failure.
