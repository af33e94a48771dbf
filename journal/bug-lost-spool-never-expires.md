# The time of a lost spool never expired

Found by an independent tester (a model) of the core, by reading.

- **How it showed.** The time between an epoch's last upload and its successor stayed `not_flushed` after all the time around it had expired.
- **Cause.** Only stored or uploaded time could expire.
- **Fix.** Undelivered time expires once its epoch has ended, is idle, and has expired up to it. A spool that returns renews it.
- **Test.** `TestTimeOfALostSpoolExpiresAndALateUploadRenewsIt`.
- **Left.** An epoch of which nothing has expired, such as one that stored nothing, keeps its `not_flushed` time.
  In a live run, so did one with an earlier hold: by reading, the segment at the edge of the hold counts as an unexpired predecessor.
