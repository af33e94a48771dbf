# An unacknowledged backlog segment was served from its only copy

Found by a model that investigated an independent tester's report about [holds](bug-hold-omits-backlog.md).

- **How it showed.** On real processes, two of three disks filled while an agent delivered a backlog. Nine tiles read as complete, and as `not_flushed` once the third collector was killed.
- **Cause.** A read confirmed only that the watermarks of two collectors had passed a range. Small live segments raise them above a backlog that only one collector can store.
- **Fix.** Each collector remembers the segments of which it has not yet seen a second copy, until repair counts them 3 s after the write. If their agent reports a backlog, it serves one only after
  it has found or made a second copy. After a restart, the saved report gives the time to check. A segment that has lost its second copy is still served. No peer message has changed.
- **Tests.** `TestBacklogWithOneCopyIsNotServed` and `TestReadCopiesABacklogSegmentWithOneCopy`, which fail without the fix. The first now makes its only copy by a real upload.
  `TestAcknowledgedBacklogIsServedFromItsLastCopy` covers the converse.
- **A flaky subtest.** "peer stops after check" took a check that had failed during its own set-up for the count, and so often stopped the peer before it. The set-up now waits until repair is idle.
- **Cost.** During a backlog or an import, the first read of a segment that is under 3 s old asks the other collectors for its key.
- **Left.** If a collector fails or leaves between 2 s before the write and the count, the others have the same segments and reports whether or not it had stored the second copy. The segment may have been
  acknowledged, so it is served even if no disk takes a copy (`TestBacklogWithOneCopyIsNotServedIfAPeerStopsBeforeTheCount`). A restarted holder counts again, and has the same doubt if a collector
  is down or has ever left without a drain. It does not check the segments of an import, whose reports are not saved.

**A failed attempt** (`served-backlog`). The first collector made the only holder count the copies before it refused the upload. The expected failure then passed in 3 of 3 runs. But if the agent's retry was acknowledged and
its second holder stopped, the segment was withheld, also in 3 of 3 (`TestBacklogThatIsAcknowledgedAfterARefusalIsServedFromItsLastCopy`). That is worse, so it was undone. A count that is saved across a restart
would be stale in the same way.

**A regression** (`withheld-backlog`), found by an independent tester (a model) of the change. If one of three collectors was full and none could connect to a second, that one still took uploads and sent their copies. The third
withheld them until the link returned.

- **Fix.** A call names its sender in the session header, which earlier releases ignore. If the sender is down for the holder, or unnamed, no member counts as unreachable, and a resent segment no longer counts as single.
- **Test.** `TestBacklogFromAnUnreachableSenderIsServed`. The tester's script then passed in 22 of 25 runs.
- **Cost.** An only copy from a collector of an earlier release is served while another collector is down.
- **Left.** The one failed run that was examined had another cause, which `170a731` shares. If the full collector cannot store even an empty segment, no second watermark confirms the time. The holder has received the same
  write whether or not the sender's own succeeded, and if it failed, a takeover may still reassign that time (`TestLatestSegmentIsServedBesideAFullAndAStoppedCollector`). A copy that carried the sender's
  confirmed end would limit this to the last upload. That changes the encoding of copies, and was not tried.

That tester also noted that no project test fails if `recordReceipts` stops using `IsUnreachable`, and that "peer stops before" is weaker than it was, since it now waits for that state.
The case without the wait is part of the open `served-backlog`, and runs as "just before the write" in its test. `TestBacklogWithOneCopyIsNotServedBesideDiskErrors` has disk errors in place of full disks, and
`TestBacklogWithOneCopyIsNotServedIfAPeerIsSlow` fails unless a slow peer is asked again.

`TestBacklogIsServedIfItsSenderReachesAPeerThatIsDownHere` now fails if `recordReceipts` ignores `IsUnreachable`.

## The segment that fills a disk

Found by an independent tester (a model) of the core. A segment fitted on one collector and filled it, and the others took the smaller, later ones. It was served from that copy, since it stayed at its holder's
watermark and so passed for an upload in progress. A later upload that the holder refuses now ends that exception too (`TestLastSegmentOfAFullDiskIsNotServedFromOneCopy`).
