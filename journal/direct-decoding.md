# Decoding a tile without reassembly

## Problem

With durable deltas, a query decodes about 50 tiles and ingest decodes every packet once, so decoding is half of a query's
processor time. The roofline is 105 ns a packet without decompression. Separating TCP connections had also made decoding a
third slower, and finding holes five times slower.

## Method

Wall times on the shared machine varied by a factor of 1.5 between runs, and first suggested both gains and losses that were
not there. The figures below sum the fastest of 12 times of each tile, with the versions running side by side, three times.
They then agree within 5%, but leave out garbage collection. Compare figures only within a row: the load differed between rows.
A digest of every event, hole, signal and counter stayed equal on three workloads throughout.

Tuned on seeds 77 (60, 120 and 600 hosts), 78 (16 quiet hosts) and 79 (`controller-death`). The result is from seed 9001, 120 hosts.

## Result

| ns per packet | `90afa06` | now |
|---|---|---|
| Segment to connections | 126, 124, 124 | 110, 109, 109 |
| Connections to events | 103, 100, 102 | 80, 76, 78 |
| The same with cold processor caches | 119, 116, 117 | 97, 95, 94 |
| Segment to events, without other tiles | 218, 213, 216 | 154, 151, 152 |
| Bytes allocated for the last row | 215 | 145 |

Zstandard takes about 30% of the last row, so the rest is near the roofline, though without pairing. The aim of 150 allocated
bytes a packet for a whole collector is missed: ingest's decoding alone allocates 219.

## Each change

| change | gain by itself, in ns per packet |
|---|---|
| Locate the messages of an in-order tile in their segments, sort 8-byte keys by bucket, and write each event once. Skip the merge of both directions for a plain connection | Events 175 to 122; holes 44 to 16 |
| Decompress the payloads into the table, and share them between connections. Read residuals without branches, and only those that a row needs | Parsing 166 to 135 |
| The same, with reused buffers for a tile that is decoded alone (`VisitWindow`) | Alone 247 to 206; 70 bytes less |
| Summarize each plain connection when it is parsed | Events 116 to 108; holes 14 to 8; parsing 3 more |
| Compile fields to a shift and a mask | Events 111 to 104 |
| Load the payloads in address order first | Cold events 124 to 100; warm unchanged |
| HTTP: one scan of a header, and reused buffers (mean time per message) | 2,400 to 3,000 before, 990 to 1,240 after |
| RaSTA: start from one earlier tile instead of eight, unless there is a retransmission request (mean time per message) | 11,800 to 15,200 before, 2,350 to 2,570 after |

`Tap.ContextFlows` names the connections that left the direct path, so that a delta decodes only those a second time. They hold
15 to 17% of the packets before recovery, mostly because of tap loss.

## Wrong guesses

- The first direct path required each segment to hold whole messages. One split message sends a whole flow to the slow path, so
  46% of the packets went there. Joining split messages lowered that to 17%.
- Sharing one payload buffer saved a copy, but a connection then strides through it. On separate machines, where a tile is cold
  by the time it is decoded, the first read of each header became the largest item of decoding. Hence the prefetch.

## Not built

| idea | reason |
|---|---|
| Events without pointers | The solver, the index and the answers all read `Fields` and `Call`. Writing an event takes about 35 ns, of which a smaller one would save perhaps half. Keeping fewer tiles in the cache saves more garbage collection. See [event memory](event-memory.md) |
| Reusing the buffers of ingest | Its packets and events are shared through a cache, so that needs reference counts |
| Storing columns with a cheaper compression | Equal packets would no longer give the bytes of a stored segment |
| Verifying only the hash of an upload | It would save 0.3 cores at full load, but a collector could then acknowledge a segment that no query can read |
