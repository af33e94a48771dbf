# Spooled time was called lost after a crash of all collectors

Found by a maintainer (a model), as the remainder of bug 2.6.

- **How it showed.** If all collectors crashed within 2 s of an agent's first report of a backlog, that time was `unavailable` instead of `not_flushed`.
- **Cause.** The segment that raised the watermark above the backlog was durable at once, and the report only with the next periodic save.
- **Fix.** Such a write first waits for a save, unless the saved report already includes that backlog. Concurrent writes share one.
- **Test.** `TestBacklogIsNotFlushedIfAllCollectorsCrashAtItsFirstReport` fails without the fix. It restores each file as it was at the acknowledgement. It replaces a test that deleted the files, which a crash does not do.
- **Regression.** An independent tester (a model) of this fix delayed each fsync by 300 ms. Each overtaking upload then waited for a save, and 17 to 31 of 100 live answers were partial. Only a backlog of over 5 s
  now waits (`TestOvertakingUploadWaitsForNoSave`). A shorter one stays open (`TestShortBacklogIsNotFlushedIfAllCollectorsCrashAtItsFirstReport`, an allowed failure).
- **Cost.** One file replacement at the start of a backlog. The wait ends after 1 s or an error, since the packets matter more than the reason.
- **A race**, found by a model that read the fix. While a periodic save replaced the report of a delivered backlog, the next backlog still counted as saved. A save now first withdraws what it
  removes. `TestBacklogDoesNotCountAsSavedWhileASaveRemovesIt` checks that step; the crash itself was not reproduced.
