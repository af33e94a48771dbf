# Hidden steps of outages were confident and wrong

**Found by** the comparison in [bug-confident-traces-of-outages.md](bug-confident-traces-of-outages.md), whose wrong confident steps rose from 702 to 746. Printing each such step of 43 outages
with models from spans gave two kinds. Neither is new; more runs had merely got the full beam, without its cap.

| kind | cause | fix | wrong confident steps of 39 workloads |
|---|---|---|--:|
| A hidden callee replies with a failure after the timeout of its own call, at 0.998. In truth its caller had timed out. | The cause had the cap of 0.8 for exactly that rival, but the steps between the two did not. | They get it too. | 809 to 591 |
| A fanout has a hidden member, at 1. In truth the step called only the remote peer. | The profile had one peer, so the rule has both forms. In a wide fork the beam drops the single call, which costs one bit more. | In a cut lattice such a member has at most 0.85, unless two members or a message of its receiver are captured. | 591 to 123 |

The second figure is almost all of one workload, `outage-mix` 102063. The tuning seeds are those of [bug-alarms-without-their-timeouts.md](bug-alarms-without-their-timeouts.md).

Not built: a rule is a fanout either always or never, so the runs of one tile could decide that. It would make those traces exact, but needs a variant of the host.

**Tests.** `TestFailureWithinAnEnclosingTimeoutIsNotConfident` and `TestHiddenCallOfAnUndecidedFanoutIsNotConfident` failed before.

**Cost.** Without a fault, the application of 102063 has 2,555 confident steps instead of 2,560, of which 1 instead of 3 are wrong, and 8 confident traces instead of 9.
