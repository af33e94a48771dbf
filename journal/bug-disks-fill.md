# Three ways to fill the disks

**Found by** an independent tester (a model) of storage.

## `storage-decommission-disables-rebalancing`

`State.Draining` keeps the ids that have left, and four checks read its length as a drain in progress. Rebalancing, the deletion of surplus copies and the wait for a zone ended with the first decommission.
They now ask whether a member of the roster drains, which also corrects existing catalogs. Test: `TestSurplusCopiesAreDeletedAfterADecommission`.

## `storage-repaired-copies-outlive-retention`

Retention deletes partitions by their seal time, and repair appends old copies to the active one. A replaced disk peaked at twice its size, and uploads stopped for 16 s with `--retention 20s`.

| Option | Assessment, by reasoning |
|---|---|
| One writer for each age | Up to 432 open partitions, and nothing for the disks that are already mixed. |
| Compact when a share has expired in the catalog | Several rewrites, and once every original disk is replaced, nobody proposes that expiry. |
| Split the partition by time of receipt | Chosen. Retention stays as it is, and each copy is rewritten at most once. |

The split waits until the oldest copy has reached its retention, so the writes are spread at the rate of the original ingest. A partition of one age is only backdated.
A receipt counts as no earlier than the end of its segment, so one clock that is behind cannot expire a live capture. In the case, the oldest segment is now 33 s old instead of 58 s, and uploads do not pause.
Test: `TestRepairedCopiesExpireWithTheirOriginals`, which replaces all three disks.

**Cost.** One more write of repaired data, and one more read of each index for each process. Derived records that repair has copied still stay for a whole period, within their own limit.

## `storage-audit-log-fills-reserve`

The log could grow to 1 GiB, beside a reserve of at most 256 MiB. It took the last byte of disks that a hold had filled, and `hold release` then failed too.
Segments and derived records now leave the log's unused allowance free. The allowance is a tenth of a disk below 10 GiB, but never less than the existing log, so an upgrade deletes no record.
I rejected a limit that follows the free space: a compaction or another program would then delete records. Test: `TestAuditLogCannotFillADiskThatSegmentsHaveFilled`, on a tmpfs of 4 MiB.

**Cost.** With TLS, up to 1 GiB less for segments on each disk.
A new collector with a large disk does not learn that smaller ones have deleted old records, so its `audit` does not say so.

## A disk without a free byte stayed full

Listed as `full-disks`. A disk that the audit log of protocol 5 had filled could not write its catalog, so nothing expired, until an operator deleted `DATA-DIR/derived`.
Each step of the retention now deletes the oldest derived records while less than a tenth of the device's reserve is free. `TestDiskWithoutAFreeByteDeletesItsDerivedRecords` was an expected failure.

**Cost.** Another program that keeps filling the disk takes all derived records of that collector, and queries may have to compute them again. A disk without derived records stays full.
