# Ingest with the search index

The first ingest figures, 519,000 packets/s per core from `BenchmarkIngest` and 380,000 from `kilnsim bench`, left out the
search index: the first has none, and the second stopped at an idle moment before the indexer's 5 s delay had passed.

The figures here are the CPU time of three collectors (TLS, GOMAXPROCS 8) from the start of an import of 9.05 million packets
(60 hosts, 40 s, four agents at a time) until the index is built. The builds alternated on a loaded 32-core virtual machine.

| build | import, CPU s | index, CPU s | packets/s per core | peak memory |
|---|---|---|---|---|
| before | 17.7, 17.2, 16.7 | 34.0, 32.8, 34.9 | 175,000 to 181,000 | 77 to 117 MiB |
| uploads verified in reused buffers; a window's packets concatenated once | 15.7, 16.1, 13.8 | 32.6, 28.9, 30.6 | 187,000 to 204,000 | 90 to 159 MiB |
| and 128 MiB of heap ballast | 12.1, 11.3, 12.6 | 19.5, 20.3, 21.4 | 266,000 to 287,000 | 214 to 264 MiB |
| `internal/heap` in place of ballast, 64 MiB minimum (chosen; a later series) | 12.4, 11.7, 12.4 | 20.4, 20.9, 21.3 | 269,000 to 277,000 | 125 to 333 MiB |
| the same with a 256 MiB minimum | 13.7, 11.2, 12.0 | 19.0, 18.6, 17.9 | 277,000 to 304,000 | 295 to 299 MiB |
| before, with GOGC=400 (one run) | 12.8 | 23.7 | 248,000 | 337 MiB |

A collector that only ingests keeps some tens of MiB and allocates 1.3 KB per packet, so it collected garbage many times a
second, and each cycle also emptied the pools of decompressors. A higher GOGC would multiply the query cache too; ballast adds a
constant. The heap tuning for queries gains about as much, so it is the only mechanism.
GOGC=off with a limit of 300 MiB thrashed when 60 agents imported at once.

What remained was mostly the index, which uses the full message decoder and decodes the tiles
on either side of each slot again.

## Live uploads

An import sends a slot in one request. A live agent sends 15 KB four times a second, and 600 real machines gave 151,000 packets/s per core.
`BenchmarkLiveIngest` has that shape (docs/benchmarks.md). Builds alternated on two cores of a machine with a load average of 25 to 70.
Each row adds to the one before.

| build | thousand packets/s per core | idle, percent of a core |
|---|---|---|
| before | 254, 243, 251 | 5.6 to 5.9 |
| segments parsed without building frames, and other work on queries | 249, 275, 262 | 7.6 to 8.1 |
| copies over one coalescing stream with a binary header; heartbeats pushed; Raft heartbeats every 200 ms instead of 75; periodic tasks on shared ticks (one build, not measured apart) | 311, 351, 318 | 3.6 to 4.4 |
| 25 ms between fsyncs instead of 10; copies counted once a second | 343, 335, 296 | 3.6 to 3.8 |
| a faster decoder, and the streams' idle monitors | 375, 354, 354 | 1.8 |
| the final tree, in a later series | 347, 348, 338 | 1.5 to 1.9 |

The longer fsync interval shows no gain above the noise and adds about 9 ms to an acknowledgement. It stays because it bounds a disk
at 40 syncs a second. Heartbeats were requests from every collector to every other, so their cost grew with the cluster.

The target of 400,000 is missed. One run reached 393,000, and one under overload, with full batches, 427,000. No single cost is left:
by a profile the index is about two fifths, and system calls, the scheduler and the check of each upload are most of the rest.
Not tried: building index entries from the tiles that solving at ingest decodes anyway.

Saturation is processor time. On two cores shared with the agents, the earlier build acknowledged 879,000 packets/s and this one 1,344,000;
the index, which runs behind, holds the sustained rate to about 750,000. Background indexing was limited to one goroutine
and a tenth of the cores, close to our estimate of its need at 600 hosts. It may now use a quarter.

## Group commit

On three collectors at 600 hosts, `Store.Append` took 0.95 of a core in all: each append had its own `write`, its own `statfs` and a turn on the
fsync mutex. One goroutine now writes each group with one call. In the next profile on the same machines it took 0.35. Receiving and
verifying uploads is then the largest part (0.8, of which the verification is 0.33), followed by the peer streams (0.35).

`BenchmarkLiveIngest` (seed 58, 200 hosts, `-collectors 3 -speed 3`, 2.16 million packets/s, no model) could not resolve that gain on a machine with a
load average of 25 to 50. Nanoseconds of all three collectors per packet, with TLS and garbage collection:

| build | ns per packet |
|---|---|
| 90afa06 | 1,827, 1,467 |
| before the group commit | 1,771, 1,866, 1,288 |
| group commit | 1,392, 1,380 |
| and live uploads encoded once, with no search for duplicates | 1,704, 1,761 |
| a later series: 90afa06; the final build | 1,203, 1,065; 1,350, 1,427, 1,039 |

Those runs last 3 s, and a sixth of their profile is the first touch of a growing heap. Over 12 s (100 hosts, `-speed 2`, 730,000 packets/s),
90afa06 took 2,214, 2,433 and 2,400 ns, and the final build 1,786, 2,235 and 2,060. The p99 of an acknowledgement fell from 51 to 58 ms to 46 or 47.

The target of 500 ns is missed. Direct I/O would cut the cost of writing a megabyte from 0.8 to 0.3 ms, which is 25 ns a packet for three copies, but every
read of fresh data would then go to the disk. Not built.

## Batches, and the page cache

The target was to halve the write path on four collectors at 600 hosts. It is missed: in one 20 s profile before and one after the first two rows, receiving,
verifying, replicating and storing took 2.5 and 2.25 cores. Those figures include the transport of all peer calls, and the machines differed.

| change | gain by itself |
|---|---|
| Appends keep only their last GiB in the page cache, so the kernel reuses those pages | `pwrite` fell from 0.59 to 0.13 cores on the cluster. A local machine, whose memory had been touched before, showed none: 0.85 ms a MB either way |
| The live copies of 15 ms share one call and one append | Appends fell from 7,500 to 520 a second. The local runs, at a load average above 25, could not resolve the time: 1,030 and 954 ns a packet |
| The TLS records of one write to a peer share a system call; parsed upload headers are cached | Not timed apart. The profile bounds them at 0.1 and 0.05 cores |

`BenchmarkLiveIngest` (seed 58, 100 hosts, `-collectors 3 -speed 2`) alternately, in nanoseconds a packet: 1,660, 1,774 and 1,634 before all of them, and 1,530, 1,423
and 1,525 after. The p99 of an acknowledgement fell from 47 or 48 ms to between 43 and 45. Tuning used seed 77.

The page cache has a price. Segments older than about 30 s are read from the disk, as nearly all of 72 h are in any case: such reads were a fifth of the
queries' processor time under a flood, and a disk of 100 operations a second delays recent queries too.

| not built | reason |
|---|---|
| Verify only a sample of the segments | The verification is 0.36 cores, but a truncated body with a right hash must be refused |
| Verify on the owner, and keep the decoded table for its pass | An estimated 0.25 cores. Agents would have to upload to the owner |
| A stream in place of HTTP for agents | An estimated 0.15 cores, and collectors would serve both for older agents |
| Direct I/O | 0.4 against 0.85 ms a MB, or 0.05 cores, and it needs padding and a cache of its own |
| `FADV_RANDOM` for cold reads | Read-ahead added only a fifth to the bytes of a query, and no time. Each read costs about 45 µs, whatever its size |
