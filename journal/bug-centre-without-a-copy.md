# Repair left a centre without a copy

**Found by** an independent tester (a model) of storage: `storage-repair-leaves-centre-without-copy`.

**How it showed.** With disks 84% full, one southern collector died. About 280 of 2,892 segments stayed only in the north, and no metric said so.

**Cause.** A missing zone ranked below a missing third copy. It could not use the reserve and was not counted, so a drain ignored it too.

## Fix

`measureShortage` ranks the holders, and with a tiebreaker a single zone is now the worst rank. It counts as under-replicated and delays a drain. `decommission` also estimates the space of the leaving collector's centre.

- **The reserve alone is too small.** By calculation the two southern disks have 0.19 of one copy free, the missing copies need 0.17, and third copies take 0.07 if they come first.
- **An order within each collector is not enough,** since the senders are different collectors. Each heartbeat therefore says whether its sender's first pass has ended, and third copies wait for all. The flag is raised during the grace period,
  before anyone repairs. A partition that fails five times stops counting.
- **The target is chosen by the hash alone.** If disks with spare space were preferred, a sender that plans later would direct its whole share to one disk.

**Wrong guess.** I expected that to heal the clusters of the release too. After a rolling upgrade on real processes, the south still lacked 238 segments, of 314 before: third copies had filled its disks to 96%.
`freeZoneSpace` now lets a zone that takes no writes delete the copies that it has twice, under the marks of `deleteCopies`, while another zone reports segments that it cannot place. The same run then went from 248 to 0 within 45 s, with a retention step of 6 s.
It is the only deletion that leaves two copies, and those are in two zones. Repair makes the third again where there is space.

**Tests.** `TestCopiesAreRestoredInTheOrderOfTheirRank` enumerates holders and disk states for up to six collectors; it uses the new functions, so it cannot run on the release.
The five tests of centres in `centre_copies_test.go` failed there, the first with 17,012 of 18,100 segments in the second centre.

**Cost.** With a tiebreaker, third copies start after one pass over the partitions and at least 1 s, and the partitions that need them are counted twice. Heartbeats have two more optional fields.

## `voters-decommission-beside-down-collector-hangs`

**Found by** a tester (a model) of this fix. A drain now waits for a copy in its own centre. If every other collector there had failed, it was accepted and never ended, since the check of the centre's space ran only with a disk to check.
It is now refused without `--force`, like other drains that would wait. `TestDecommissionBesideADownCollectorOfItsCentreIsRefused` failed before.
