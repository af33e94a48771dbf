# Bug 2.6: an import owns its holes, and spooled time is called lost

**Found by** independent testers (models) of the parts agent and partition.

**How it showed.** An absent file could not be imported later. After an interrupted backlog upload, time in the spool was `unavailable`.

**Cause.** An import claimed the hull of its coverage. Each request of a lease reported only the backlog outside the whole lease.

**Fix.** Each batch claims the covered range in which it lies, and holes are not uploaded. Sequence numbers are unchanged, so a repetition of an earlier import matches. The requests of a lease report its start as pending.

**Tests.** `TestImportFillsTheHoleOfAnEarlierOne`, `TestUndeliveredPartOfAnUploadIsNotFlushed`.

**Cost.** One commit for each covered range of an import.

**Left.** Holes that an earlier release imported stay owned until their epoch is removed or expires. After all collectors restart, a silent agent's backlog below its watermark is `unavailable` until it uploads again
(`TestBacklogIsNotFlushedAfterAllCollectorsRestart`). Reports are kept only in memory, and without one a spooled range and a lost one look the same. Storing them was not tried.
