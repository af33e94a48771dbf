# Captured traffic exhausted a collector's memory (bug 14.1)

Found by an independent tester (a model) of the connectors: `connectors-grpc-replay-exhausts-collector-memory` and `connectors-large-upload-exhausts-collector-memory`.
Without any query, a collector passed 5 GiB: within 39 s of one gRPC connection with 3 MB responses and a few failures, or at the reply to one upload of 6 GB.

## Cause

A replay was limited in seconds (144) and calls, never in bytes. Four places kept its tiles alive outside the cache, and the cases name only the first:

1. `history.earlier` and `later`. A part of a connection shares the storage of its whole tile, so an idle connection beside a large transfer kept that too.
2. The `reader` of a stage keeps every result that it has read.
3. A cached repair, or resolution, pointed to the host's packets and was charged nothing for them. A replay that recurs keeps those entries recent, while the packets' own entries are evicted.
4. `MayHaveOpenCall` collected whole tiles.

The test showed a fifth bug: a position was a 32-bit difference from one base, so a replay of over 2 GiB paired nothing, even with enough memory.

## Options

| Option | Result |
|---|---|
| One budget, and a doubt beyond it | Not built. The reply to a large upload would lose its call, although the captures hold it. |
| Keep only segment headers, and load payloads on demand | Not built. It is exact, but each failing gRPC tile would still read 11 GB, and every machine keeps slices of payloads. |
| Condense far tiles for every codec | Not built. A cut gRPC or binary stream hides replies, so answered calls would be `aborted` at a close. |
| Two budgets, and condensing for codecs with turns | Chosen. |

## Fix

`decode/budget.go` holds the limits. A demand that can recur in each tile, and only removes a doubt that the codec states, gets 64 MiB. One that occurs once for a call or a close gets 256 MiB.
Beyond that, `http1` and `opaque` continue on condensed tiles, which keep the first 16 KiB of each turn and merge the rest into cut segments. The others state a cause, so the answer is partial.
Parts are copied out of their tiles once those exceed 32 MiB, a reader keeps 128 MiB of packets, and a repair or resolution without a change keeps none. Positions have an anchor for each GiB.

My wrong guess: `Demand.LacksCall` would tell which demands are required. `opaque` takes the first replayed byte for the start of the call, so it lacks none and pairs wrongly. `Demand.IsRequired` now says it.

## Tests

`decode/budget_test.go` generates each tile when it is read, and measures the live heap and the bytes read.

| Test | Before | After |
|---|---|---|
| Upload of 2.3 GB, `http1` and `opaque` | 2,293 MiB, unpaired | Below 512 MiB, paired |
| Unnamed gRPC status after 20 and 40 large responses | 329 and 658 MB read | Equal sizes |
| A small connection beside a large one | 1,642 MiB | Below 512 MiB |
| The same through a reader and an evicting store, in `observe/retention_test.go` | 1,298 MiB | Below 500 MiB |

Both cases hold. The peak resident sizes were 1,447 MiB (gRPC) and 3,624 MiB (upload), which the tester also saw during the upload alone.

## Cost

A tile with recovered packets is charged twice to the cache. A gRPC status whose name was sent over 64 MiB earlier has the type `Error`.
The close of a `binary` or `grpc` connection with over 256 MiB in the last `--max-activation` makes that tile partial.
