# The cost of a stored failure query

## Problem

1,000 failure queries a second on four collectors need 10 to 15 CPU ms each. A query took 44 on three collectors and about 100 on four, where a
quarter of the reads are remote. Two of three benchmark queries have no `--host`, and each of those read 600 records of deltas to skip all
but a few hosts. That was a quarter of the processor time and half of the wait.

Tuned on `kilnsim simulate --hosts 600 --seed 77`, on a 32-core virtual machine at a load average of 15 to 60. Counts mean more than times.

## Selection

| Option | Outcome |
|---|---|
| Each collector screens its own hosts | Not built. It saves the round trips, but none of the 600 reads. |
| Build a summary of all hosts in the first query of a slot | Not built. Queries over 72 hours never meet the same slot again. |
| One record for each slot with four bytes for each failure and unanswered call, built by the backfill | Chosen. 33 KB a slot, 1% of the derived bytes, and about 30 CPU ms a slot. |

Record reads fell from 503 to 76 a query, allocations from 24,000 to 11,400, and processor time in one process from 62 ms (8 threads) to
between 37 and 40 (4 and 8 threads). The index has the inputs of all its deltas, so late data of one host outdates it until the backfill returns. At first only the backfill built it. At 5M messages/s that got no core, and selection was again half of the wait, so a live loop now builds it after 5 s.
Types and components of other messages are left out: they would take 60 KB a tile.

## Reads and memory

| Change | Gain |
|---|---|
| Read a tile's segments, deltas and decisions at once, and fetch a record from a holder before asking the owner | One wait a hop instead of three. It reads 20 more records a query, for leaves that need no decisions. Not timed alone. |
| Evict restored tiles once their query has ended, beyond a sixteenth of the cache | A query adds 11 MB. At 250 queries a second a collector would replace its whole cache in 0.3 s, the tiles of the passes included. On separate machines, garbage collection had cost 10 ms a query. The gain was not measured. |
| Grow the stack of a lookup's goroutine once | Stack copies were 3% of a query. Not timed alone; the handlers of calls still copy theirs. |

The first version of the prefetch gave its window to nested computations too. One that started after an import cached the old packets under the
new version (fault seed 8071).

## Result

`BenchmarkStoredQuery` on unused seed 9411, both builds at once at a load average of 50 to 60: 54, 57 and 54 CPU ms at `0bc4870`, and 50, 37 and 34 at
`8dc57d3`, which also decodes tiles faster. The target is missed.

On four separate collectors at `067b824`, p50 and p99 fell from 63 and 168 ms to 38 and 88 ms (seed 77, one run each, with all changes of that time).
A flood there cost about 50 CPU ms a query, of which cold reads of the stores took 11.

Two thirds of the rest decode 55 tiles and 28 sets of decisions. A trace has 45 hosts, so it cannot read many fewer.

| Not built | Estimate |
|---|---|
| Decode one connection of the 26 tiles that hold only a leaf | 12%. The segment must still be decompressed, and deltas address events by index. |
| Store the runs of failing traces | About one more byte a message, and stitching at ingest. |
| Hash the coverage of a result only when the generation changes | 2% of a query and of ingest. It needs snapshots of the catalog. |
| A binary encoding of segment reads between collectors | 4% on four collectors, and a second method for rolling upgrades. |
