# Bug 3.2: a leader that cannot work keeps leading

**Found by** independent testers (models) of the parts storage and partition.

**How it showed.** With the leader's disk hung, every query was refused. With its inbound connections dropped, no change was accepted.

**Cause.** Raft's heartbeats come from goroutines that need no disk, on connections that the leader opens.

**Fix.** A replica sends no Raft request while a write of its log has taken over 2 s, or while most voters say in their heartbeats that they have been unable to connect to it for 2 s. It therefore neither stays nor becomes the leader. After 5 s of a catalog disk error, a spare takes its vote.

**Tests.** `TestLeaderWithAHungDiskIsReplaced`, `TestLeaderThatNobodyCanConnectToIsReplaced`, `TestVoterWithAFailedCatalogDiskIsReplaced`.

**Cost.** An fsync of over 2 s on the leader causes an election.

**Slow disks on all voters (a regression).** An independent tester (a model) suspected it, and a test reproduced it: the leader gave up at its first write of over 2 s, and an election needs
several writes in a row within its timeout. After 1 s of a write, the leader now has the other voters sync their logs, and gives up only if a majority of them does so within 1 s. A follower
answers heartbeats during its own slow write. The test is `TestLeaderStaysWhileEveryDiskIsSlow`. On such disks a command still times out although it commits, and a leader that is lost is replaced only once they
are faster, as in `170a731`.

**Left.** A follower that alone cannot connect to the leader accepts no change; a `--server` list moves on.
