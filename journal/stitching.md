# Stitching and sending answers

Figures come from three pinned cores of a shared AMD EPYC virtual machine whose other cores were busy.

## Clock skew above 2 s

Two things went wrong in a `complete` answer. The lookup of the opposite end found nothing, which counted as tap loss. And repair,
finding no packet in common with the peer, assumed equal clocks and "recovered" the peer's unrelated packets.

| Option | Result |
|---|---|
| Join at any skew | Not built. The offset may be hours, so finding it is an unbounded read, and repair would need it too. |
| Skew if the peer's tap has none of the flow's sequence numbers | Not built. One burst of tap loss on an idle flow looks the same, and must be a gap. |
| Skew if three separate packets in a row are in one tap only; for a sparse pair, test each host against its other peers | Chosen: `observe.ExceedsMaxSkew`. |

Only received packets count, since a sent one may have been lost by the network, as after a controller's death.

- No false alarm: windows of 3 to 7 s over `loss` (two applications), `controller-death`, `clock-steps`, `few-fields`, `wrap` and `storm`,
  with 20 or 30 hosts, gave the same bytes as before. Two workloads of 20 and 50 messages a second and host failed to generate, so
  very quiet sites are untested.
- The test is rarely reached: twice in 3 s of `loss` with 30 hosts, and never in a window query at 600 hosts.
- With 30 of 600 hosts 2.5 s ahead, and with 30 of 60, a window answer was partial. No message that both taps hold in the unskewed
  answer had a gap.
- With 300 of 600 hosts 2.5 s ahead, we stopped the offline query after more than a minute. The likely cause, not profiled, is that
  each failed lookup first observes 17 tiles.

## Lookups that see different coverage

Fault seed 1186 had one message in two traces. By the code, that happens if the lookup from the sender finds the receiver and the
reverse one lacks coverage: the ends are not joined, and the checker compared only whole sightings, of which each step had a different one.
The schedule depends on timing, so unit tests reproduce the case instead.

A check alone would turn such answers into repeats and refusals, and a repeat does not help while precomputed runs and incomplete
tiles coexist. So `reconcileVersions` repairs the graph, and the checker has the new rule as well. The same reading found a false
gap: a complete match for a run whose incomplete version lacked the event counted as "not found, nothing missing".

## One lookup for a call and its reply

The reverse lookup is redundant if no `wire.ID` repeats within twice the distance of the two ends. Decoding guarantees a second for
TCP, so its limit went from 20 ms to 250 ms. With half of 60 hosts 100 ms ahead, a window query made 13,162 lookups instead of 27,236.
Datagrams have no such guarantee and keep 20 ms; they are 13% of the messages in the signalling application. A flag in each match
("no repeat in the adjacent tiles") would cover them, but costs a hash of every event at ingest, so it is not built.

## Window answers

The first window query of a 600-host workload (seed 41) has 510 traces, 45,769 steps and 31 MB of JSON. `BenchmarkWindowAnswer`
memoizes the lookups. Wall milliseconds of three alternating runs, and the range of processor milliseconds:

| Stage and change | Before | After | Processor before | After |
|---|---|---|---|---|
| Stitch and check: build vertices outside the mutex, link parents in parallel, reuse goroutines (not measured apart) | 159, 202, 261 | 109, 132, 149 | 322 to 454 | 296 to 364 |
| Encode: append instead of reflection | 76, 78, 94 | 19, 23, 25 | 210 to 233 | 54 to 62 |
| Encode and read over loopback | 96, 105, 124 | 48, 55, 67 | 266 to 302 | 118 to 148 |
| The same with zstd | | 98, 110, 121 | | 265 to 303 |
| The same, and decode for the text format: one goroutine for each trace | 668, 716, 676 | 382, 341, 421 | 919 to 970 | 945 to 1,074 |
| Render text in parallel | 128, 130, 154 | 65, 61, 70 | 155 to 180 | 169 to 184 |

The limit was the network: 31 MB take 168 ms at 185 MB/s. In chunks of 400 KB on one core:

| Coding | Size | Compress | Decompress | At 185 MB/s |
|---|---|---|---|---|
| zstd, fastest (chosen) | 3.0 MB | 97 to 111 ms | 25 to 27 ms | 16 ms |
| gzip, level 1 | 4.4 MB | 73 to 91 ms | 56 to 72 ms | 24 ms |
| S2, which is no HTTP coding | 5.5 MB | 31 to 38 ms | 15 to 17 ms | 30 ms |

The collector's share is now about 0.5 processor seconds, or 60 ms if eight cores divide it evenly. Writing the 84 MB that stitching
allocates would take about 10 ms at memory speed, so that stage is far from its roofline. Its profile is flat, and led by first
reads of runs and by goroutine scheduling. The next step would be a batched `Source` with compact runs.

What did not help, at 60 hosts, in processor milliseconds:

- Slabs for nodes, evidence and strings removed 45% of the allocations: 171, 152, 177 became 169, 167, 171. Reverted.
- Sorting instead of a map in clock alignment: 161, 162, 157 became 154, 161, 143, within the noise. Reverted.

The zstd decoder can take a connection that breaks between two frames for the end of the data, so the client requires the final newline.

A finished answer holds 800 bytes a step. The limit of 500,000 steps counts a wire message at both hosts, so this query counts
about 76,000, and six fit on one collector.

## Text and decoding of a window answer

The first window query of a 300-host workload (seed 41), on three cores of a busy machine, one run each:

| Change | Processor ms before | After | Wall ms before | After |
|---|--:|--:|--:|--:|
| Text: append each step's line to one buffer, instead of joining strings | 162 | 53 | 57 | 19 |
| Client: split the traces with a JSON tokenizer and decode them in parallel, instead of one `encoding/json` call (both with the transfer) | 815 | 738 | 602 | 289 |

The tokenizer replaces a split by substring. Following the cached runs takes 520 processor ms, of which building the trees is 150 and the
checker 21. That profile is flat, and led by first reads of runs and events.
