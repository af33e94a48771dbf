# The collector's cache, allocation and profiling overhead

## Problem

At 1.5M messages/s on three collectors, ingest took 15.0 cores. Of those, package `cache` took 0.53, garbage collection 0.99 and
allocation 1.04, of which sampling for the heap profile was 0.16. The cache's cost was nearly all misses of the processor's
cache: a hit hashed the key twice and relinked three list nodes.

## Changes

| change | gain by itself |
|---|---|
| The cache keeps one object an entry, marks a hit instead of moving it, and makes a channel only when a caller waits | `BenchmarkLoad` (one miss and three uses), alternating: 5.2, 7.0, 6.7 µs before; 4.5, 4.2, 3.6 µs after. 5 allocations to 3 |
| One heap sample for each 8 MiB instead of 512 KiB | A sixteenth of the samples; not timed |
| `codec.Encode` builds in a pooled buffer and allocates once | Growing buffers were 2.9% of the allocated bytes; not timed |
| `Packets.MarshalBinary` reserves the encoded size instead of the size in memory | It was 1.3% of the allocated bytes; not timed |

The cache replaces the LRU of `golang-lru` with a second-chance queue, which that library does not offer.

The gain on the cluster was small. In one run before and one after, which also differ in other commits and in six absent agents,
the cache went from 0.53 to 0.49 cores, allocation from 1.04 to 0.92 and garbage collection from 0.99 to 0.83. The total did not
fall. We had expected the cache to halve; what remains is the lookup in its map, which misses the processor's cache either way.

## Not built

| idea | reason |
|---|---|
| Shard the cache | Waiting for all mutexes of the process together was 0.09 cores |
| Grow a task's stack once at its start | Stack growth is 0.15 cores, spread over RPC handlers, copy writers and tasks |
| Compress small columns less | Decompression is 0.56 cores, but equal packets must give the bytes of a stored segment |
