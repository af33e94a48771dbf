# A full store of derived records hid incidents

**Found by** an independent tester (a model) of the core: `core-full-derived-store-hides-incidents`.

**How it showed.** Once the derived records had their quarter of `--max-disk`, live time stayed `not_indexed`, and the incident metric was 0 or too small.

**Cause.** A full store dropped the newest records. The search index needs the stored decisions of live time.

**Fix.** The store deletes its oldest partition, which is now at most a sixteenth of the limit, and logs that once an hour. It then drops the records of the time that it has evicted, except those of the last minute.
Without that horizon, a backfill would replace recent records by old ones. A disk that *segments* have filled evicts nothing, since that collector takes no new segments either.

**Test.** `TestFullDerivedStoreKeepsTheLatestRecords`, with a backfill of eight times the live rate.

**The tester's script cannot pass.** Its setup waits for 2.15 of 2.25 MiB, which eviction seldom reaches. With that lowered, 5 to 8 of 10 searches were still `not_indexed`, and I first suspected the horizon.
The control showed the reason: its outage writes 0.2 to 1 MB of records a second, so the limit holds a few seconds, and the script searches 8 to 10 s back.
With `--max-disk 56MiB`, 1,500 s of idle time and a wait for the end of its backfill, 1 of 10 searches was `not_indexed` and the metric reached 420, against 1 and 425 in the control. Each is one run.
Without that wait, on an overloaded machine, all 10 were `not_indexed`: the backfill still derives the records that the store then drops.

**Cost.** Queries of the evicted time compute their records again. The backfill's wasted work remains.

**A second reader's check of the variant.** It fails on the release: 9 of 10 searches were `not_indexed`, the metric reached 104, and records were dropped throughout the outage.
It is not a reliable test, though. On a loaded machine it also failed twice with the fix (7 and 8 of 10), and so did its control (8 of 10, and the metric 223, as in the run beside it).
The index gets little processor time there, and the script's guard reads only the lag of the passes. Only the counter of dropped records told the builds apart: with the fix it was constant until the last sample.

The original script's control, which never fills the store, also shows that the index of this version suffers more from a shortage of cores. Each row ran side by side; the cause was not found.

| Load average | Release: `not_indexed` of 10, and the metric | This version |
|--:|---|---|
| 88 | 4, 502 | 9, 118 |
| 64 | 2, 400 | 6, 234 |
| 95 | 7, 311 | 8, 176; already 8, 144 at `66ca84d8` |
