# A collector took its own pause for a lost majority

Found by a model that paused the process of the collector's tests for 2 s at a time.

- **How it showed.** Three tests failed with "the catalog is not known to be current", although every voter was running.
- **Cause.** A confirmation ended after 2 s on the clock, even if the process had not run to send or read its probes.
- **Fix.** It also counts the ticks of its timer, as the failure detector does. The overall limit of 6 s is unchanged.
- **Test.** `TestOwnPauseIsNoSilenceOfTheVoters`.
