# A commit record for segments with two copies

**Problem** (`served-backlog`, `withheld-backlog`; [earlier attempts](bug-backlog-served-from-one-copy.md)). A holder whose peer is down had the same state whether or not the upload was acknowledged. It guessed from the
health of the peers at the time of the write, and was wrong in both directions.

| Option | Result |
|---|---|
| Better guesses | Tried earlier: each moved the error to the other side. |
| Commit every upload, with an fsync | Not built: it doubles the syncs before an acknowledgement. |
| Commit only an upload that may stay at two copies, and save what is uncommitted | Chosen. A healthy cluster of three sends no further message. |

The record lists what is *not* committed, so a lost message or save can only make a holder search for a second copy. After a crash, all that was received from 30 s before the last save counts as uncommitted.
The commit also confirms the watermark, and a confirmation passes that on to a reader whose own disk is full. The receipts, the conclusive counts, `IsUnreachable` and the caller's id in each call are gone.

**Tests.** `TestBacklogWithOneCopyIsNotServed` has the two former allowed failures, a restart and a crash. `TestLatestSegmentIsServedBesideAFullAndAStoppedCollector` was an allowed failure.

**Limits.** If one holder crashes, the other is down and no collector takes a copy, its last half minute is withheld. For 2 s, a live upload is still confirmed by watermarks alone.
