# Bug 2.6: an import owns its holes, and spooled time is called lost

**Found by** independent testers (models) of the parts agent and partition.

**How it showed.** An absent file could not be imported later. After an interrupted backlog upload, time in the spool was `unavailable`.

**Cause.** An import claimed the hull of its coverage. Each request of a lease reported only the backlog outside the whole lease.

**Fix.** Each batch claims the covered range in which it lies, and holes are not uploaded. Sequence numbers are unchanged, so a repetition of an earlier import matches. The requests of a lease report its start as pending.

**Tests.** `TestImportFillsTheHoleOfAnEarlierOne`, `TestUndeliveredPartOfAnUploadIsNotFlushed`.

**Cost.** One commit for each covered range of an import.

**Left.** Holes that an earlier release imported stay owned until their epoch is removed or expires. Answers about them stay partial, not wrong.

**After a restart.** Reports were only in memory. After all collectors restarted, a silent agent's backlog was `unavailable`, and then `expired` if it was older than the retention.
Each collector now saves the reports of the live epochs every 2 s and when it stops (`TestBacklogIsNotFlushedAfterAllCollectorsRestart`). A restored report shows the backlog, but no running agent.
That costs one small synced file every 2 s. A backlog that was first reported in the 2 s before all its collectors crashed is `unavailable` until the agent uploads again
(`TestUnsavedBacklogIsNotFlushedAfterAllCollectorsCrash`, an expected failure).
