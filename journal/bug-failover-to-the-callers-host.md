# After a failover to its caller's host, a periodic call is `stopped`

**Found by** an independent tester (a model) of the clients and connectors, as a lead.

**How it showed.** A callee moved to the host of its only caller, which it lists as a standby. `search` listed the caller's periodic call as `stopped`. Later traces lacked the call, which was now hidden;
they were `unmodeled`, at a confidence of 0.5.

**Cause.** Only packets show a move, and this callee sends and receives none afterwards.

**Open** (`local-failover`, `TestFailoverToTheCallersHostStopsNoPeriodicCall`). A caller that stops calling gives the same captures. Omitting the finding wherever the callee lists the caller's host would hide those
true stops. If other messages show the callee on that host, the two can be told apart, but the index holds no placements. That part was not attempted.
