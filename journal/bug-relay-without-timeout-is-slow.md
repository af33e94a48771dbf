# A relay whose own caller has no timeout was `slow`

**Found by** the measurement of incidents on seed 104008 of the random application: three healthy hosts at 0.975 to 0.989.

**Cause.** In a chain of calls from j over e, i and t to a hung q, only j and i had timeouts. A callee recorded what it had waited for only if the call that it received could miss its own timeout, or took a second.
The call from e to i had none, so the attribution of j's timeout ended at i.

**Fix.** The rules derive for each type the shortest timeout of any call that can wait for it, at any depth (`computeOuterTimeouts`). A received call that takes half of that is examined too.
Examining every call that is late by the profile was not built: that is at least 1% of healthy calls, each with its run in the entry.

**Result.** The three are gone, and no other false incident appeared in the 101 workloads of `bug-undelivered-calls-blame-the-callee.md`.
One fault of 16 requests is no longer listed (`hidden-hang`, seed 110006): its calls are divided between the hung component and its hidden caller, and neither has 10.
A model without timeouts gains nothing.

**Test.** `TestHealthyHostBesideAFaultIsNoIncident`.
