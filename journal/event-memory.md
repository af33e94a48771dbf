# The memory and the cache misses of decoding

## Problem

At 600 hosts, parsing, decoding and observing took 3.5 to 4 cores at ingest, against a roofline of 0.6, and half of a query's processor
time. The aim was half of both, with equal answers. The earlier benchmarks had a heap of a few tiles, so they showed half the cluster's cost.

## Method

A driver derived the deltas of all 600 hosts through the query engine, tile by tile, from segments in memory, with a heap of 3 GiB
and tiles kept for 3 s. It then read 8,000 random observations from their deltas. It reproduced the cluster: 1.1 to 1.4 µs of processor
time a packet, of which a fifth was garbage collection and a tenth allocation. No other function had more than 8%.

The machine's load changed times by up to 1.5 times, so versions ran side by side, and gains below about 10% are not resolved. A digest
of every event and range stayed equal on eight workloads. Tuned on seed 77; the profiles of seeds 9201 and 9204 were read after their first runs.

## Result

Processor time in ns a packet, three runs side by side with `d642aa8`.

| workload | step | before | after | bytes allocated |
|---|---|---|---|---|
| 600 hosts, seed 9204 | ingest | 1,486, 1,675, 1,506 | 996, 1,036, 972 | 464 to 375 |
| | from a delta | 424, 508, 408 | 345, 316, 300 | 183 to 144 |
| | verify an upload | 130, 131, 151 | 95, 105, 127 | |
| 120 hosts for 30 s, seed 9201 | ingest | 880, 1,039, 1,007 | 681, 696, 684 | 427 to 329 |
| | from a delta | 405, 406, 363 | 268, 281, 285 | 181 to 144 |

That is a third less, and misses the aim. On seed 77 it was 40% less. On four collectors, in one run each and with other changes in between,
parsing fell from 17.9 to 12.1 CPU s in 20 s and garbage collection from 8.6 to 3.9, but whole observations only from 63.5 to 59.1: repair, exchanges
and the engine's bookkeeping of each stage did not fall.

## Each change

From one profile of ingest before and one after, on seed 77, in seconds for 17.2 million packets. The whole was 24.8 s before.

| change | before | after |
|---|--:|--:|
| Events, values and references of a tile lie in one allocation that the garbage collector does not scan (`wire.Arena`). A reply points at its call instead of a copy. Scanning large objects: | 2.6 | 0.6 |
| Write the events in the order of their connections, to ranks that a sort gives, so that the branches on their layout are predictable | 2.5 | 1.7 |
| Answer the usual questions about the previous tile from its connections' summaries, also for UDP. Decoding the streams: | 2.2 | 1.5 |
| Do not decode a connection again for the delta if it only gained whole recovered messages | 0.9 | 0.6 |
| A checksum of the identities of events and of the delta's bytes, instead of all fields | 0.3 | 0.05 |
| Route flows through a table of IPv4 addresses, and distribute rows without a branch on the transport | 1.1 | 0.7 |
| The audit lists receivers without building events | 0.6 | 0.3 |
| Skip the tiles of an idle connection ([connections](connections.md)); on the cluster, in CPU s of 20 s | 5.5 | 1.2 |

Decoding a segment with one loop a column, and checking frame sizes only where frames are built, took the fastest parse from 130 to 119 ns
a packet and the fastest verification from 85 to 72. The smaller changes (a radix sort, flat tables for open calls, pooled readers, one stage less)
were not resolved apart.

The arena is the only unsafe memory of the engine. Events without pointers would be cleaner, but every reader of `Fields` and `Call` would need the tile too.

## Tried and dropped

| attempt | outcome |
|---|---|
| Profile-guided optimization; `GOAMD64=v3` | 649, 671, 692 and 633, 705, 705 against 641, 698, 699: nothing |
| Load a new arena in address order before writing it | 5% better at ingest, 10% worse from a delta. The stalls that suggested it were page faults of the driver's first pass |
| Other compression of the header columns | Zstandard takes 54 ns a packet with warm caches: 31 for payloads and 23 for five small columns, mostly to build tables. Storing those without entropy coding saves 18 ns and costs 1.3 of 16 bytes, and equal packets would no longer give the bytes of a stored segment |

## What is left

Ten exchanges a tile cost about 40 µs each on the cluster, 0.8 cores in all, and nearly all of it is fixed cost for each exchange. Zstandard, at verification
and at parsing, is 0.5 cores.
