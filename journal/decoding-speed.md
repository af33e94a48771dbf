# Speed from stored packets to events

## Problem

Every query, solving at ingest and the search index turn stored segments or capture files into events. That ran at about one
million packets/s per core and allocated 427 bytes per packet, most of them with pointers. The aim was three times the speed
and half the memory, with identical answers and the same segment format.

## Result

`BenchmarkStages` on 40 of 600 hosts (2.04 million packets, 29 connections per tile), in ns per packet. Old and new alternated
three times, and each figure is the median of three passes. The load average was 22 to 30 on 32 cores, and one binary varied by
up to 1.7 times, so a gain below about 15% could not be resolved.

| step | before | after | allocated bytes per packet | retained |
|---|---|---|---|---|
| Segment to connections | 495, 386, 463 | 201, 246, 225 | 232 to 69 | 99 to 64 |
| File to connections | 429, 331, 416 | 126, 173, 185 | 293 to 69 | 99 to 64 |
| Connections to events | 456, 482, 606 | 198, 221, 214 | 195 to 146 | 182 to 134 |
| Find holes | 49, 54, 43 | 17, 20, 21 | | |
| Encode and decode exchanges | 499, 510, 533 | 110, 105, 142 | 408 to 143 | |
| Verify a segment | 164, 156, 167 | 128, 141, 134 | | |

The whole path is 2.2 times faster from segments and 2.4 times from files, which misses the aim. Allocation is halved; retained
memory fell only by 30%. Zstandard takes about 70 ns per packet and is the floor of this format. The rest of the profile is flat:
no function of ours has more than 7% of its step. A digest of every event, hole and counter is unchanged on seven workloads.

Rebuilding frames, which only exports still need, became slower: 4.1, 3.6 and 3.8 million packets/s before, 3.4, 3.0 and 3.1 after.

## Each change

| change | gain by itself |
|---|---|
| An endpoint takes 8 bytes. An IPv6 address is an index into a table of the process, to which only the deployment's addresses are added | An ID shrank from 88 to 32 bytes, and an event from 192 to 136. Decoding time did not change measurably (508 ns, one run) |
| A window keeps its stored form, and fills a reused table. A segment's templates are parsed once. A `decode.Segment` takes 32 bytes without pointers instead of 64 | Nearly all of the gain of the first two rows above; its parts were not measured apart. Events: 329, 387, 394 |
| Radix sort of events | Events: 324, 354, 269 |
| Header fields compiled to a load and two shifts; arrays instead of maps for ids | Events: 232, 323, 220 |
| A gapless connection skips the scan for holes | Events: 193, 268, 222. Holes: from 39, 41, 39 to 17, 23, 23 |
| Framing keeps its position, and skips a pass whose outcome a gap decides | Events: 174, 224, 156 |
| Hash a frame's flow from the raw address bytes instead of `netip.Addr` | Files, fastest pass: from 119, 124, 151 to 111, 105, 119 |

## Tried and dropped

| attempt | outcome |
|---|---|
| An own buffer instead of `bufio` for indexing a file | At best 18 instead of 21 ns per packet, which does not pay for the code. Indexing all 600 hosts (2.4 GB) takes 1.35 s of processor time, in parallel and only for hosts that are read |
| Avoid the write barrier of `append` for payloads | Within the noise |
| Make the test for an absent residual inlinable | Within the noise |

## Not built

| idea | reason |
|---|---|
| Parse only one peer's packets for an exchange | We expected this to halve a cold repair. In 8 cold queries at 600 hosts, 1,914 of 10,105 parsed tiles served only exchanges, and each served 1.8 of them. Decompressing and walking the columns is 71% of a parse and cannot be filtered, so one cached parse is cheaper |
| Read fewer neighbouring tiles | Of 1,862 tiles, all but 8 read the one before, 36% the next, and 6% further back. On 16 quiet hosts with loss, 76% read four tiles back and 1% read 64. Those reads prevent the duplicates described in [decoding](decoding.md) |
| Frame a stream with a hole from six earlier segments instead of the whole previous tile | Streams were framed 1.5 times over, and 3 times under heavy loss. But a hole inside a long message that began earlier would then count as a lost message |
| A 16-byte `wire.Value` | Released search indexes store it with gob, and it would save 10 of 156 bytes per event |
| Leave small columns uncompressed | Building Huffman tables is 12% of a verification, but equal packets would no longer give the bytes of a stored segment |

## One varint reader

Segments, packet exchanges, index files and the task codec each had a reader with its own bounds checks. Package `varint`
replaces them with the segment decoder's loop, which the compiler inlines; the other three called `encoding/binary`.
The table gives the fastest of 20 to 300 iterations in each of three alternating runs. The load average was about 160 on
32 cores, so only the gain of the index scan is clearly beyond the noise.

| Benchmark | Before | After |
|---|---|---|
| Decode 40 segments, ms | 15.8, 13.0, 11.8 | 12.5, 16.0, 13.5 |
| Encode and decode exchanges, ms | 0.87, 0.95, 1.74 | 0.77, 0.69, 1.33 |
| Scan a block of 20,000 findings by field, ms | 3.2, 2.2, 2.1 | 1.4, 1.6, 1.5 |
| Decode 20,000 integers with `codec`, µs | 118, 188, 193 | 168, 126, 90 |
