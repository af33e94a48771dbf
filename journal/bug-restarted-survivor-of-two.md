# A restarted survivor of two does not continue with a replacement at a new address (open, 3.4)

Found by an independent tester (a model), as a lead from random faults.

- **How it showed.** One of two collectors lost its disk, the other restarted, and a replacement joined at another address. Neither was ready after 30 s, in 6 of 6 runs.
- **Cause.** After a restart the vote guard waits for a response at the other voter's address. The automatic recovery runs only after the guard.
- **Why no rule is safe.** In one situation the survivor has its latest disk, and the other voter is lost. In the other it starts from a backup, and the other voter is only stopped, with a hold that was acknowledged
  after that backup. The survivor has the same files and sees the same refused connections in both. Continuing would discard the hold in the second.
- **Remedy.** Start the replacement at the lost address, or the survivor with `--recover-catalog`.
- **Tests.** `TestRestartedSurvivorOfTwoContinuesWithAReplacementAtANewAddress` is an expected failure. `TestOldDiskOfTwoDoesNotContinueWithANewCollector` checks the second situation.
