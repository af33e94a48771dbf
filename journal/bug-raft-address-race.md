# A data race when a voter's address changes

**Found by** CI: `TestEarlierClusterServesNothingUntilEveryCollectorIsUpgraded` failed under `-race`, on a commit that had passed before.

**Cause.** In hashicorp/raft 1.7.2 the leader replaces its record of a follower under a lock, but `updateLastAppended` reads that record's id without it after each successful append. Our transport reaches a moved follower under its old address, so such appends succeed at the moment of the replacement. Both records have the same id, so no wrong value is read. The harm is a test that fails now and then.

| option | result |
|---|---|
| Leave the tests of address changes out of `-race` | Hides our own races there, and any later test that moves a collector fails again. |
| The id as a constant Raft address | Changes the stored configurations, and the peers of protocol 5 dial that address. |
| Hold the response until the change is committed | Can deadlock, since the commit may need that follower. Not built. |
| **While the change is pending, an append to the old address returns an error** | The library repeats it with the new address. |

**Test.** That test under `-race`, on a loaded machine: 3 of 40 runs had the race before, and 0 of 120 after. 80 runs of `TestAllCollectorsRestartAtOtherAddresses` had none either.

**What remains.** A goroutine that has passed the check could still stall until the leader has written and synced the configuration. That was not seen.
