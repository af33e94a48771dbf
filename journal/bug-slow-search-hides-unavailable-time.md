# A search for slow calls is complete without its packets, or crashes

**Found by** an independent tester (a model), part: the core. The crash was found while reading the same function.

**How it showed.** With the archive unreachable, `search --slower-than 5ms` was `complete` with 0 of 404 findings. If a host had two components that can send a slow HTTP call, the
same search ended the process with a write to a nil map.

**Cause.** The index holds only each host's longest latency, so this search reads the observations again. It ignored what those reads lacked, and took `missing` from the block.
It also made its own `entryBuilder`, without the map of runs, in a goroutine that recovered from no panic.

**Fix.** The scan returns the unreadable ranges of the reply's tile, the call's tile and the run as `Tally.Pending`. All builders come from one constructor.

**The same mistake elsewhere.** The other reads of an entry that ignore `Missing` run inside `Session.Derive`, which repeats the whole computation once any read finds a hole in its inputs.
The timeline takes `missing` from its answers.

**Tests.** `TestSlowSearchNamesWhatItCannotReadAgain` and `TestSlowSearchTakesTheCallerFromItsRun` failed before. The tester's script now gives `partial`.

**Cost.** None was measurable.
