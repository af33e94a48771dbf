# The processor time of a stored query

## Problem

A failure query at 600 hosts restores 54 whole tiles to use a few runs of each. On the cluster that made it cost over 50 CPU ms, against a target of 30.
We looked for a way to restore less, and found only a small one. **The target is missed.**

## Where the time goes

Means of 200 queries from segments and records in memory, on seed 77, which is the only one that was tuned on.

| why a tile is restored | tiles |
|---|--:|
| A leaf or quiet run, which is one call and its reply. Three quarters of these tiles serve one peer | 30 |
| A stored run, or another use of the decisions | 16 |
| A reply in the tile after its call | 5.5 |
| Selection, and the tile next to a probe | 2 |

Restoring is 58% of such a query and decoding decisions 14%. Of a restoration, Zstandard takes 30%, the columns 21%, grouping by connection 13%, and messages, events
and pairing the rest. No function of ours has more than 4% of the query. The cluster adds reads (15% of its query time) and garbage collection (7%).

## Changes

| change | gain by itself |
|---|---|
| The header of the decisions has a bit for each 32nd of the events, set if a run with a quiet handler is stored there. Otherwise a quiet trigger needs no runs, which are now decoded on first use | Tiles whose runs are decoded: 28 to 16 a query, but the others were the small ones. Seed 9301, decisions relative to restoring, in three runs side by side: 0.24, 0.23, 0.21 to 0.17, 0.19, 0.17. That is 3% of a query, which total times did not resolve (17.4, 22.5, 23.1 ms before; 16.5, 23.0, 17.2 after). Decisions grow by 0.3% |
| Look up a host in the catalog once for each coverage generation, instead of for each input of each result | Versions were 4.4 of 255 CPU s at ingest, of which the lookup was 2.8. Not measured afterwards on a cluster |

Decisions whose runs do not fit their events are now noticed later, so a lookup then starts again and solves its tiles.

## Tried and dropped

| attempt | outcome |
|---|---|
| Keep the decompressed columns of a verified upload for the host's pass | Built before we noticed that an agent uploads to the first collector in rank, not to the owner. With four collectors a quarter of the segments would be found, which is worth under 1 of 255 CPU s. It pays only if agents upload to the owner |
| Header fields without a bounds check; no copy of a composite literal for a row or a segment | 56 against 56 ns an event for decoding, and 124 to 127 against 122 to 127 for parsing: nothing |

## Not built

These gains are estimates from the shares above.

| idea | reason |
|---|---|
| Restore only the probed peer's connections for a leaf or quiet run | The columns interleave all flows, so 55 to 60% of a restoration remains, and a second peer needs the packets again. It would save about 14% of a query. It needs a second path through lookups, and the delta's checksum covers only a whole tile |
| Restore only a range of time | Framing and pairing from the middle of a tile are not those of the whole tile, so it is not right by construction. Decisions name events by their index |
| Decode the runs of a tile only up to the one that is needed | A third of the decoding indexes all events first, so at most a third is saved, and a later lookup needs the rest |
| Let the search index use the solver's decisions without decoding them | 3 of 255 CPU s at ingest, but a computed and a stored solution could then differ |

Halving a query needs another segment format: one in which the messages of a flow or of a few milliseconds can be read alone, without entropy tables for each column.
