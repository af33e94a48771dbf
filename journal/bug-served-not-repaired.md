# Served data was not repaired (bug 1.2)

Found by an independent tester (a model) of storage, and one of the operator's tools.

- **How it showed.** Two collectors were decommissioned while data was past its retention but still served. A hold on it exited 0 with one copy, and one
  disk loss lost it. Compaction also cleared the under-replication mark of held data.
- **Cause.** Repair chose segments by their time of receipt, not by the catalog. Compaction queued only the old partition. `hold` ignored the number of copies.
- **Fix.** Repair covers every segment that the catalog serves. The store announces a compacted partition before it deletes the old one, so that a
  draining collector cannot leave in between. `hold` waits up to 4 s for a second copy on a working disk, and otherwise lists the time and exits 3. Its limit now
  applies to the stored time in the range, not to the range.
- **A lead, also fixed.** `heldPartitions` was compared with other holds than those under which it was filled, so a short-lived hold could pin a partition.
  That race has no test.
- **Tests.** `TestServedSegmentsAreRepairedPastTheirRetention`, `TestCompactedPartitionKeepsItsMissingCopy`, `TestHoldListsTimeWithOneCopy`,
  `TestHoldBeyondTheStatusWindowStillCountsCopies`.
- **Cost.** A copy made in the last minutes of retention stays on its disk, unserved, for another period.
- **Left.** A hold on more stored time than a status window (1,000 host-hours) does not count copies; `KilntraceUnderReplicated` covers that.
