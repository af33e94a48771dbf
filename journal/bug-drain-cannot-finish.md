# A decommission that could not finish was accepted

**Found by** an independent tester (a model) of the operator's tools, as two leads, which tests reproduced. A second such tester showed a dead and a full collector on real processes.

**How it showed.** With one of four collectors down, the decommission of another was accepted and did not end. One whose segments the other disks could not hold was accepted too, and would fill them.

**Cause.** The command checked only that two collectors with some space remain. A drain needs three copies if three or more collectors remain.

**Fix.** It is refused unless that many take writes, and their free space suffices. A collector counts only with the bytes that it lacks of one whole copy. `--force` skips both checks.
A drain that loses a target later still waits, since leaving would cost a copy, and the command names that collector.

**Tests.** `TestDecommissionIsRefusedIfACollectorThatNeedsCopiesIsDown`, `TestDecommissionIsRefusedIfTheOtherDisksCannotHoldItsSegments`.

**Cost.** The estimate counts surplus copies as needed, so on nearly full disks it can refuse a drain that would fit.

## Later finds

Independent testers (models) of that fix and of the operator's tools found regressions and omissions. Their scripts and controls now pass.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| Three full and two empty collectors refused a drain that could finish. | A full collector did not count, although it has copies. | It counts with its copies and no free space. | `TestDecommissionCountsTheCopiesOfFullCollectors` |
| For 0.2 s after a new collector was ready, the others had "space for about 0". | Its first heartbeat had not arrived. | The command fetches one. | `TestDecommissionBeforeTheFirstHeartbeats` |
| A drain that left two collectors filled a small disk, and ended all acknowledgements. | The estimate ran only for three or more. | Each of two needs space for all segments. | `TestDecommissionIsRefusedIfTheOtherDisksCannotHoldItsSegments` |
| With two of five collectors full, the drain of a third was accepted and did not end (`drain-beside-two-full-never-ends`, a regression of the first row). | A segment on all three writable disks needs a full one for its third copy. | One of the last three writable collectors is refused, unless one of them is empty. | `TestDecommissionIsRefusedIfAThirdCopyNeedsAFullDisk` |
| The drain of a full collector beside two writable ones was accepted, although a segment had no third disk. | Byte totals do not show which segments disks share. | The command compares the indexes, and refuses if no other full disk has some of its time. | The same |
| After `decommission --force` of a dead third target, a drain still waited, and two remaining collectors reported missing copies for good. | Repair did not count again when the required number of copies fell. | A change of that number, or of the zones, starts a check. | `TestRemovalOfADeadCollectorEndsTheWaitForItsCopy` |
| The drain of a collector with a read-only disk was accepted, and did not end. | It could not write the drain to its catalog. | A collector with a disk error is refused, with the remedy. | `TestDecommissionOfACollectorWithADiskErrorIsRefused` |

A second reader (a model) found that the subtest "two remain" could pass through the refusal for too few writable collectors, once repair had filled the small disk. It now requires the
capacity estimate's message.

The comparison of the indexes first ended after 3 s, or at a collector that did not respond, and then accepted the drain. It now compares one range after another until it has
seen all, and refuses the drain with the reason if it cannot within 20 s. Both cases of `TestDecommissionComparesTheWholeIndexes` failed before. A store that is larger than that needs
`--force` even for a drain that would finish, unless a third disk has space.
