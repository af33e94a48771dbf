# A search named delivered time as not flushed

Found by an independent tester (a model) of the core.

- **How it showed.** A search listed time as `not_flushed` that a read had served seconds earlier.
- **Cause.** A stale block had its own missing ranges renamed, but not those of its influences, and a build may begin before the search does.
- **Fix.** The result names as `not_indexed` what lay below the watermarks at the start of the search and has a capture. A live run with kills then showed no case.
- **Test.** `TestDeliveredPartOfAnUnflushedRangeIsNotIndexed` covers the renaming, not a whole search.
- **Cost.** One poll of the watermarks for each search, and up to two reads for each such range.

**The middle of a backlog.** An independent tester (a model) of the core found that delivered time stayed `not_flushed` while both ends of its hole were pending (`core-search-hides-middle-of-backlog`), since
`hasChanged` tested only those. It now also reads the part below the watermarks, which costs one more read, nearly always empty. `TestDeliveredMiddleOfABacklogOutdatesTheIndex` failed before.
