# Bug 4.1: packets were absent from segments that were stored as covered without drops

**Found by** an independent tester (a model) of the agent and capture files.

**How it showed.** A paused agent whose ring for large frames overflowed stored the 2 s before the overflow as covered and empty, and
`explain` was complete with no trace. Above 12 MB/s, the drop count sat on the first part of a split tile only. `--ports` discarded
frames with LLC/SNAP.

**Cause.** The sealer sealed up to an overflow as soon as one ring reported it, while other rings held unread packets of that time.
`splitSegment` gave later parts a count of 0. The kernel filter knew tags only by EtherType.

**Fix.** An overflow now waits in `sealer.overflows` until the common watermark has passed it. Every part of a split segment with drops
counts at least 1. The filter accepts an IEEE 802.3 frame with a SNAP header. Under memory pressure the sealer now seals only the older
half of its packets early, which leaves a margin of many milliseconds in place of one.

**Tests.** `TestOverflowOfOneRingKeepsEarlierPacketsOfAnother`, `TestEveryPartOfASplitSegmentHasADropCount`,
`TestPortFilterAcceptsOnlyLLCFramesWithSNAP`.

**Left.** A packet that reaches the ring after its range was sealed counts as dropped in the next segment, since its own is immutable by
then. What other rings capture during an overflow is discarded with the uncovered range.
