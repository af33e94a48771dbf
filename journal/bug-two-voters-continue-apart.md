# Both voters of a cluster of two continued alone (regression of the fix of 3.4)

**Found by** an independent tester (a model), as a lead from reading the code. Reproduced in a test.

**How it showed.** The two voters were cut off from each other, and a new collector asked each to join. Each became the only voter of its own history. The later term
would then have replaced the other's changes.

**Cause.** A new collector accepts only one survivor, but two new collectors accept one each.

**Fix.** A survivor continues with a collector at a new address only if the lost address refuses connections, or if it has the lesser id. A machine that is off and a partition look the same
to the survivor, so only one of the two voters can ever be allowed to continue in that state. The other logs the remedy.

**Test.** `TestOnlyOneOfTwoSeparatedVotersContinuesWithANewCollector`.

**Cost.** If a lost machine is silent and its replacement has another address, half of the survivors need `--recover-catalog`, as all did in `170a731`.

**Left.** A firewall that answers for a running voter with a refusal looks like a stopped process, so both voters continue
(`TestOnlyOneOfTwoVotersBehindARejectingFirewallContinues`, an allowed failure).

**Why no rule tells them apart.** Let voter B have the greater id. In one situation A's process has stopped for good, and a new collector asks B to join. In the other A runs behind a firewall that resets the connections
of B and of that collector, and has a new collector of its own. B and its collector receive the same packets in both, and B must continue in the first. Only giving that up would be safe: B would then need
`--recover-catalog` whenever A's replacement has another address, which is the plain case of bug 3.4.
