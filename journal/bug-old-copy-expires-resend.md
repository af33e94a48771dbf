# An old copy expired a later receipt (bug 1.3)

Found by an independent tester (a model) of storage, and one of the operator's tools.

- **How it showed.** A capture imported twice under 90afa06 expired by its first import after the upgrade. The copy of a failed upload expired the segment
  seconds after its acknowledged resend.
- **Cause.** Any one old copy expired the range for the cluster. Only imports of the current release registered a renewal.
- **Fix.** Before it proposes an expiry, a collector asks the others for the age of their copies, and leaves out each segment with a younger one. If two do not
  respond, it waits, for at most 30 minutes. At its next step it asks again, and renews whatever was acknowledged between the survey and the expiry.
  A collector of 170a731 cannot tell the age, so its copy blocks the proposal; it proposes the expiry itself.
- **Rejected.** A renewal for each old segment of a live agent: it needs a catalog majority for uploads, and a host with a wrong clock would renew for ever.
- **A lead, also fixed.** An expiry is split into commands of 16,384 ranges, so it cannot exceed the size limit of a command.
- **Tests.** `TestOldCopyDoesNotExpireALaterReceipt`, `TestSplitRangesBoundsEachCommand`.
- **Cost.** Two lookups of each expiring segment on every collector. `/peer/v1/find` has a new optional parameter.
- **A stopped proposer.** The second survey was only in the proposer's memory, so its death left such an upload expired for good (found by reading). Each holder now checks
  every partition once after sealing it, and its last 64 after a start, and renews the expired time of its young copies (`TestHolderRenewsALaterReceiptWithoutTheProposer`).
  That costs one more read of each index.
- **A delayed expiry** (a lead from reading). The expiry of time without segments has no second survey. If its proposer paused until the holders had checked the partition, an upload that was
  acknowledged after its inventory stayed expired. Each holder now also checks all newly expired time at its next step (`TestUploadBetweenTheInventoryAndADelayedExpiryIsRenewed`, which failed before).
  That costs one scan of the index for that time.
- **Left.** An upload between a survey or an inventory and its expiry reads as `expired` for up to a minute. Nothing is deleted meanwhile.
