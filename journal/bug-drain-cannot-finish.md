# A decommission that could not finish was accepted

**Found by** an independent tester (a model) of the operator's tools, as two leads, which tests reproduced. A second such tester showed a dead and a full collector on real processes.

**How it showed.** With one of four collectors down, the decommission of another was accepted and did not end. One whose segments the other disks could not hold was accepted too, and would fill them.

**Cause.** The command checked only that two collectors with some space remain. A drain needs three copies if three or more collectors remain.

**Fix.** It is refused unless that many take writes, and their free space suffices. A collector counts only with the bytes that it lacks of one whole copy. `--force` skips both checks.
A drain that loses a target later still waits, since leaving would cost a copy, and the command names that collector.

**Tests.** `TestDecommissionIsRefusedIfACollectorThatNeedsCopiesIsDown`, `TestDecommissionIsRefusedIfTheOtherDisksCannotHoldItsSegments`.

**Cost.** The estimate counts surplus copies as needed, so on nearly full disks it can refuse a drain that would fit.
