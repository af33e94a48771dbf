# A caller was `failing` in place of its hung callee, and a full accept queue was a link

## Calls without a timeout

A known issue (`incident-grouping`). A gateway with one connection and no timeout waits for its hung callee, and fails all other requests. No call fails, so the index had no symptom of the callee.

An entry now records each TCP call that is awaited for a second and beyond the 99th percentile of the profile, without a timeout or a close. Such a call never starts an incident.
It only takes a `failing` incident of its caller that starts within 5 s of it and ends with it, while the callee answers nobody. One call gives a confidence of 0.5.
Counting those calls as failures was not built: a slow report would then be an incident. A call that has begun before the window is not seen.

**Test.** Two cases of `TestIncidentOfCallsThatTheCallerEndsOrOmits`; the first replaces an expected failure. **Cost.** A wait in the entry, and a symptom for each second with such calls.

**A regression.** An independent tester (a model) of the last fixes showed that a routine long poll moved a gateway's own fault to its healthy callee, at 0.5. Such a call no longer counts if another one lies within 5 s of it, wholly outside the fault.
Dropping the rule would have brought the known issue back. A hang of a callee that is also polled stays its caller's incident, as before. A third case of that test failed without the fix; the tester's script and its control hold.

## A full accept queue

`outage-full-accept-queue-is-link-interrupted` failed 6 of 8 recordings on a loaded machine, and the same 6 with `9cb19daf`.
About 190 dropped SYNs were attributed to the component, and 6 to 16 stayed pending handshakes, mostly blocked intervals of calls that no packet shows. From 10 on they were a fault of the path, which explains everything on its host.

Such a fault now yields to one of a component that still answers, if that has the same callers and four times the requests (`removeOverflowingHandshakes`).

**Test.** `TestPendingHandshakesOfASlowComponentAreNoFaultOfItsPath`.
