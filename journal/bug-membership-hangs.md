# Bugs 3.4 and 3.5: restarts and changes of membership that never end

**Found by** independent testers (models) of the operator's tools and of the known issues.

**How it showed.** Collectors never became ready, or an accepted command took the majority or ingest away.

**Cause.** See the table.

**Fix.**

| Trigger | Cause | Now |
|---|---|---|
| All restart, one at a new address | Voters were looked up by address | By id, and requests follow the address that responds |
| The recovered survivor restarts | It waited for the lost members | It waits only for `--join` |
| The leader is lost while a voter catches up | Raft never forgot that leader | The voter grants votes after a heartbeat timeout |
| A cluster of two gets its old disk back, or a new address | Only an empty disk at the same address counted | Any other identity there, or a new collector that cannot reach the peer either and accepts only one survivor |
| A full disk after a truncation | Raft keeps a wrong last index after the error | The store keeps the entries in memory and rewrites its file |
| One voter is down, and another restarts in order | Its disk might be old | It hands its final floor to one other voter, for its next process only |
| A decommission with voters down | The first leaving voter was demoted | Each configuration has a majority that is up |
| Two decommissions at once, or a full collector | The count was checked before the commit, and included full disks | The command is conditional on the roster |
| A drain is abandoned | The client took any departure for success | It checks that the id has retired |
| A collector moves to a dead one's address | The address was changed before the removal | Removals come first |
| A wrong `--advertise` | A join replaced whoever had the address | The leader probes the address |

**Tests.** `TestAllCollectorsRestartAtOtherAddresses`, `TestRecoveredSurvivorRestartsWithoutTheLostCollectors`, `TestVoterThatCatchesUpForgetsASilentLeader`,
`TestClusterOfTwoTakesBackItsDiskOrANewAddress`, `TestFailedAppendAfterATruncationIsHiddenFromRaft`, `TestOrderlyRestartWithOneVoterDown`, `TestHandoverServesOnlyTheNextProcess`,
`TestVotersConvergeToTheRoster`, `TestConcurrentDecommissionsLeaveTwoCollectors`, `TestDecommissionCountsNoFullCollector`, `TestDecommissionFailsIfTheCollectorLeavesWithoutItsDrain`,
`TestMemberAtTheAddressOfARemovedOneWaitsForThatRemoval`.

**Cost.** An orderly stop takes two more requests, and up to 2 s if the other voters hang.

**Left.** After a crash of a second of three voters, queries are still refused. Its latest disk and a backup from before a commit with the dead voter look the same to the survivor, so no
automatic fix is safe (`TestRestartWithoutAHandoverAndWithOneVoterDown`). For the same reason a lone voter waits for every address of its `--join`.

Three ways around that were examined on paper, and none was built.

| Way | Why not |
|---|---|
| Demote the dead voter, so that every commit needs the survivor | If the second voter then loses its disk, the survivor and the returning first are no majority. A passing refusal becomes a manual recovery |
| Recognize a restore by the file's inode and change time | A snapshot of a volume keeps both |
| Keep the floor in memory that outlasts the process, such as a file in `/dev/shm` | It helps only if the machine stays up, and it makes the vote depend on state outside the data directory. It is stale if the directory has run elsewhere in between, so the survivor would have to vouch for it too. This one may be safe, but is unproven |
