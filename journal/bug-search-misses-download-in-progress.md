# A live search was complete while a response was still arriving

Found by an independent tester (a model) of the core: `core-live-search-misses-download-in-progress`.

- **How it showed.** 12 HTTP calls ended a slot, and their responses started in the next one and were reset 20 s later. Meanwhile a search was `complete` with 0 findings, and with `--presolve none` it stayed so.
- **Cause.** `pairLaterReplies` took a captured reply in the tile after the slot as final. A response whose body is still arriving is such a reply, and can become an abort.
- **Fix.** A call that is paired there depends on that tile's `Observation.Awaited`: the unreadable coverage that can change its captured events. The entry is built again when that arrives.
- **Rejected by reading.** Leaving such a call unpaired sends it through the search for a verdict, so a stored entry could depend on when it was built.
- **Test.** `TestSearchAwaitsTheEndOfAResponseThatStartsAfterItsSlot` failed before. The script holds, also with `--presolve-none`, and so does its control.
- **Cost.** A call that crosses the end of a slot awaits the coverage of one more tile.
