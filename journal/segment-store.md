# The segment store

## Index

72 h at full load leaves 156 million segments on each of 12 collectors. At 60 bytes each, an index in memory would take 9 GB.

Each partition gets a sorted index file when it is sealed. The question is how a lookup finds its few partitions among 23,600.

- A minimum and maximum time per partition fails as soon as one host uploads backlog or has a wrong clock, since every partition
  then spans days. Not built.
- An embedded key-value store would hide its files from the simulated power loss in our tests. Not built.
- Chosen: per partition, a bit mask of the 2 s buckets that it touches. That is exact for any mix of times.

`BenchmarkFullRetention`: start-up 87 ms, 3.3 MB of heap, 42 µs per lookup. Memory does still grow with retention, by 140 bytes
per 256 MiB stored. The benchmark has every file name and the whole manifest, but most files are links, and the page cache
is warm.

Running collectors on that store showed what the store's own benchmark could not. After any restart, repair counts the copies of every
segment, and it searched an index file for each host and slot: 4.8 partitions a second with all the processor time it could get
(0.66 cores each), or 82 minutes. Reading a bucket once for all its hosts and ranking once per slot, with a limit of 100,000 segments a
second, gave 14.6 a second at 0.64 cores. The scrubber limited only bytes, so small records cost it nothing; with a least charge per
record the total is 0.42 cores. Exchanging one digest per partition and peer would be far cheaper, and was not built.

## CPU time of ingest

The first measurement, 32 uploaders in a closed loop on 12 collectors, gave 302,000 packets/s per core against a target of 400,000.
It included the first TLS handshakes and had few writers per collector, so `BenchmarkIngest` now paces 50 agents per collector. All
rows below use 6 collectors, in thousands of packets/s per core; before and after alternate unless stated. The machine was shared:
two series of one binary gave 452, 467, 406 and 442, 420, 396.

| change | before | after |
|---|---|---|
| At least 10 ms between fsyncs, so that commit groups are larger | 395, 431, 335 | 478, 441, 414 |
| A 64 KiB write buffer per connection | 375, 429, 445 | 336, 452, 707 |
| Columnar segments (16 instead of 37 bytes per packet) with XXH3 instead of SHA-256; not alternated | the row above | 550, 538, 595 |

The write buffer shows no gain above the noise; it stays because it removes a 32 KiB allocation per request. Keeping 1,024 idle
connections per peer instead of 64 showed none at this size either. It is there for bursts of more than 64 uploads.

We expected the decoding of each upload, which keeps unreadable segments from being acknowledged, to dominate. It was 9% of the
profile before the columnar format. The profile is flat: system calls 25%, allocation 12%. One HTTP request per segment and copy
is the remaining cost; [ingest.md](ingest.md) continues from here, with another benchmark.

## Reading one record

A query of old data reads one small derived record per host and slot. Each read opened the partition's two files and searched the index with
a system call per step, which cost more than the record. `BenchmarkFullRetention` at 72 h (233 million derived records, 156 million
segments), three alternating runs, in milliseconds:

| read | each read opens the files | files and index blocks shared |
|---|---|---|
| derived records of 600 hosts, one slot | 37, 37, 41 | 4.3, 3.0, 4.0 |
| derived records of 50 hosts | 3.9, 4.1, 2.6 | 0.87, 0.59, 0.80 |
| segments of 50 hosts | 4.9, 2.2, 4.5 | 0.48, 0.62, 0.52 |
| derived records of 50 hosts, cold page cache | 9.1, 16.6, 13.3 | 10.4, 11.0, 7.7 |
| segments of 50 hosts, cold page cache | 7.4, 4.9, 7.1 | 3.9, 3.2, 2.6 |

The derived store opens in 10 to 14 ms with 0.6 MB of heap. An interpolation search would save a few cold reads of the index, and was not built.

## Scrubbing and repair

The scrubber read at a fixed 32 MiB/s: a quarter of a core on a young store, and too slow above 8 TB. It also restarted at the oldest
partition, so a collector that restarted daily never checked its newer data. It now reads the store's size per 72 h, from a random partition.

Both remaining holders of a segment used to send it to its new holder. They now split the segments, and each checks the other's share
afterwards. Refilling an emptied collector of three with 493 MB, in alternating runs: 48, 47 and 46 MB/s before, and 127, 195 and 122 MB/s after,
with 4 to 5% sent twice.

## Listing entries

`BenchmarkFullRetention` now compares 1 h with 72 h on one of three collectors. Lookups and listings are flat. Opening, the heap and the manifest grow
with the 37,000 partitions, to 131 ms, 5.5 MB and 39 ms a minute. A listing of a key range grew its result block by block and then filtered it against the
corrupt offsets: 0.7 µs an entry. It now finds its end first and allocates once: 0.07 µs. Status, repair and expiry all use it.

The count of copies after a restart is what still grows: 104 minutes for 622 million segments.

A lookup took a lock and searched a map for each probe of the index. With an atomic pointer for each block, reading one time of 600 hosts took 3.3 instead
of 5.0 ms for segments, and 2.7 instead of 4.9 ms for derived records (one run each).
