# Attempts of one client span were reversed, and a cut body was a success

**Found by** an independent tester (a model) of the clients: `clients-retry-spans-reversed-by-skew` and one of its leads.

| How it showed | Cause | Fix (`learn/profile`) |
|---|---|---|
| With 8 ms of skew between two replicas, the rule repeated a call after a success. With less, it was a fanout | `splitAttempts` ordered server spans by times of different clocks | Each clock's offset comes from the client's neighbouring calls to that host. One host without such calls takes the longest idle part of the client span. Of several, the only successful attempt is the last. Otherwise clocks that visibly differ give a warning |
| A client span with status 200 and a read error was learned as `Ok` | Any status counted as a reply | Below status 400, an error that names a timeout or a lost connection ends the call so, as it does in the decoder |

**Tests.** `TestClockSkewBetweenReplicasKeepsTheOrderOfAttempts` and two rows of `TestSpanSemantics` failed before. The script and its control hold.

**Cost.** Models that are built from such spans change.
