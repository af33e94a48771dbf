# After a failover to its caller's host, a periodic call is `stopped`

**Found by** an independent tester (a model) of the clients and connectors, as a lead.

**How it showed.** A callee moved to the host of its only caller, which it lists as a standby. `search` listed the caller's periodic call as `stopped`. Later traces lacked the call, which was now hidden;
they were `unmodeled`, at a confidence of 0.5.

**Cause.** The index held no placements, so it took the end of the calls on the wire for their stop.

**Fix.** An entry records the tiles in which the solver's placement rule puts a component of another host on its own (`index/placement.go`). A periodic message has not stopped if one end
appears on the other's host within the silence, and was not there before. So an outage before the move is still a finding, and so is a stop beside a hot standby.

**Test.** The row "a failover" of `TestFailoverToTheCallersHostStopsNoPeriodicCall` failed before. **Cost.** A new format of search entries.

**A regression**, found by an independent tester (a model) of the change (`slow-standby-hides-stop`): a hot standby that reported every 5 s passed for a move, and hid 9 of 20 true stops, since "before" meant
one silence. It now means 65 s; the test's row of the hot standby failed without that. A standby that reports less often still hides a stop if its report falls into that silence.
Its captures are those of a failover (`TestFirstReportOfAHotStandbyHidesNoStop`, an expected failure).

**A second regression**, a lead of the same tester: the move of one peer hid the stop of a timer that chooses among several. Now no other of its peers may stay remote.
`TestFailoverOfOnePeerHidesNoStopOfATimerWithAnotherRemotePeer` failed before. A timer that has several remote peers but only ever calls the moved one is `stopped`, as before the first fix.

**Left** (`local-failover`, the expected failure of that test). If no packet shows the callee within the silence, two situations give identical captures: it has moved and is called locally,
or the caller has stopped calling it. Omitting the finding wherever the callee lists the caller's host would hide those true stops.
