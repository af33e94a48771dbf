# A search block keeps a coverage that was undone during its build

**Found by** an independent tester (a model) of the core; also in `170a731`.

**How it showed.** An epoch was removed and imported again while a block was built. Every later search named the host `not_captured` and lacked its findings.

**Cause.** The build compared the hash of the coverage before and after. The two changes restore that hash, although entries were computed between them.

**Fix.** The build also checks the provenance of every entry that it used against its own catalog, and stores the block as stale otherwise. That also covers an entry from a collector whose catalog is ahead.

**Test.** `TestBlockIsStaleIfAChangeWasUndoneDuringItsBuild` failed before. The tester's script, its `--removed` variant and its control pass.
