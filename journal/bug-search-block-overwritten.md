# Bug 8.2: a preview overwrites an index block, and findings vanish

**Found by** independent testers (models) of the parts query and storage.

**How it showed.** A complete search lacked the findings of whole blocks or slots, if another search stored a preview or the background indexer stored placeholders meanwhile.

**Cause.** A search took `missing` from the block that it had built, and the findings from whatever file existed at the scan. Any build replaced any file.

**Fix.** The scan reads the dependencies and the findings from one open file, rejects a file of other captures, and returns the dependencies. A result names only those.
A build that is stale or has placeholders keeps the stored block, unless it adds something to it. A build now counts as stale only if the captures within five
minutes of its block changed, or if it read further; otherwise a distant import would have made the scan reject it.

**Tests.** `TestSearchNamesWhatTheScannedFileLacks`, `TestSearchRebuildsABlockThatAnOutdatedBuildReplaced` and `TestPreviewDoesNotReplaceAWholeBlock` failed before the fix.

**Cost.** The peer response of a scan changed; collectors of different index formats already refuse each other's requests.

**Left.** The comparison and the replacement of a file are not atomic. A search that loses this race is `partial` with `not_indexed`.
