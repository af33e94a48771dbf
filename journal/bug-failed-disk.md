# A failed disk stopped repair (bug 1.1)

Found by an independent tester (a model) of storage, and one of the operator's tools.

- **How it showed.** One collector's disk returned EIO while its process ran. No segment was repaired anywhere, no alert fired, and two later single
  losses lost 56 of 486 segments. A read-only directory was equally silent. A deleted `segments/` read as `disk_full`.
- **Cause.** One peer's error ended the count of a batch, a failing target stayed the best-ranked one, a failed check left no mark, and the store had no
  notion of a failing disk.
- **Fix.**
  - The store probes its disk every second, and tracks the age of its reads and writes. An error other than lack of space, or an operation of over 5 s, is a
    disk error. It shows in heartbeats, `status`, `/readyz`, `kilntrace_disk_error` and `KilntraceDiskError`. Its copies count as lost. Exhausted inodes and
    quota count as full. A deleted directory is created again, unless the data directory itself is gone.
  - Independently of that report, repair leaves out a peer whose counts or writes have failed for 3 s, and tries it again later.
  - A failed check counts as under-replicated. The mark stays during the next check; before, each retry cleared it, which reset the alert's 10 minutes.
- **Transient read errors (a lead).** EIO marked intact records corrupt for good, and a scan under EIO wrote a smaller index. Omitted records are now read
  again at doubling intervals, an incomplete scan stays in memory and is repeated, and such a partition is not deleted during the first hour of retries.
- **Tests.** `TestCopiesOnAFailedDiskAreReplaced`, `TestFailedDiskOfThreeIsReportedUntilItReturns`, `TestRepairGoesOnWithoutACollectorThatFailsItsRequests`,
  `TestDeletedSegmentDirectoryIsRepaired`, and `store/health_test.go`.
- **Cost.** One small fsync a second, and two atomic additions for each read. A new file, `segments/probe`. A stall of 5 s makes the others add copies
  until it ends.
- **Left.** A collector with an unreadable disk cannot drain; it has to be stopped and removed with `--force`.
