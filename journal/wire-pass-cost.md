# The cost of deriving a delta

## Problem

The target was a third of the time from segment bytes to delta, and 200 allocated bytes a message. **It is not met**: the gain is a
factor of 1.2 when healthy and 1.5 in a storm. Restoring an observation is no faster.

## Figures

Three simulated collectors in one process follow live watermarks, without RPC or disk. The workloads are `full` and `storm` with 20 hosts
and 6 s, on seeds 37310 to 37317. Each figure is the median over the seeds of three alternating runs, on a machine with a load of 50 on 32
cores. There are 0.83 events a packet. Tuning used seeds 1, 77 and 4410. `BenchmarkIngest` in `tests/cost` is the same pass without watermarks.

| | Healthy, before | After | Storm, before | After |
|---|---|---|---|---|
| CPU a packet, µs | 2.55 | 2.08 | 4.22 | 2.78 |
| Allocated bytes a packet | 637 | 502 | 1,193 | 853 |
| Round trips a tile | 3.1 | 2.0 | 5.5 | 2.3 |
| Attempts a tile that end at pending time | 0.43 | 0.21 | 0.86 | 0.66 |
| Tiles waited beyond `Lookahead` | 1.7 | 0.3 | 4.5 | 1.7 |
| Restore, µs an event | 0.61 | 0.59 | 0.58 | 0.54 |

The events of all 8,320 tiles are equal. The first change below reads fewer later tiles. So `OptionalMissing`, and in the last two tiles
of a capture the range in `Missing`, name less uncaptured time, and those deltas differ. The other changes leave every delta equal.

## Changes

| Change | Gain of that change alone, at 40 hosts |
|---|---|
| A computation ends at its first failed read, and 10 ms of reordering are no sign of a clock step | CPU 26% healthy, 30% in a storm |
| Flat indexes of transmissions and unpaired calls; one cache entry for the exchanges of a tile | 31 to 18 cache entries a tile; CPU within the noise |
| The peers of a repair are joined as coroutines that share round trips | 4.2 to 2.8 round trips in a storm, at 100 hosts |
| Decoding stops at a failed read; the traffic around holes is scanned once; quickselect | CPU 4% healthy, 7% in a storm |
| No prefetch for skew while a peer's agent is late | It was 10% of a collector at 600 hosts; not measured again |
| One prefetch for skew a slot; a comparison is sorted only if it is used | CPU 21% under 1.9 s of skew |

## Wrong guesses

- We expected one dominant stage. No function has more than 4% of the healthy pass. Parsing takes 15%, framing and events 17%, the
  exchanges and their comparison 22%, and the stage cache 9%. Much of the first two waits for memory, since a tile is parsed two tiles
  before it is decoded.
- We expected the healthy pass to read nothing beyond `Lookahead`. There was one such attempt for every two tiles, and each ran to its end.
- We took a wide clock search for a sign of skew. A late agent causes one at each of its peers, so the prefetch fed the overload.

## Rejected

- **One streaming pass with carried state.** Not built. A tile is a pure function of the segments, which is what lets any collector derive
  it and a query restore it alone. The replay of the previous tile, which carried state would save, is about 4%.
- **Fetch the runs of all peers in one request for each host and tile,** and **compute runs while parsing.** Not built.

## What remains

- 8% of the healthy pass, and 17% in a storm, went into attempts that end at pending time, before decoding stopped early. Most are repairs
  whose clock needs the peer's next tile.
- An event has about 190 bytes with its values, so the target for allocation needs a smaller event or reused arenas.
- A tile of a quiet host costs about 0.4 ms, a third of it for the runs of its neighbours.
- A peer that asks for an evicted tile makes its owner parse all of it again.
