# The last collector of the previous release did not exit after its decommission

Found by an independent tester (a model) of the fixes of the operator's tools.

- **How it showed.** It left the roster, but kept running, and logged that it needs an upgrade.
- **Cause.** It learns of its retirement from its next request to join. The leader raised the protocol first, and then refused that request.
- **Fix.** The leader raises the protocol no earlier than 6 s after a retirement. A collector that is paused or cut off for that long must still be stopped by hand.
- **Test.** `TestUpgradeWaitsOnlyAfterARetirement` covers the timer. Only the tester's script runs the previous release.
