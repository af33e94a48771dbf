# `incidents` takes minutes for a long outage of HTTP

**Found** as a lead: 133 s for a capture of 78 s. Those files were not kept. The order application of the testers' outage cases was recorded again, at 60 requests a second, with the packets to its stock service dropped.

**Cause.** Each request that times out abandons a connection, whose handshake stays an open block. For each tile, the search for recent blocks tested every such block of the last 125 s against every later tile.
That is cubic in the length of the outage.

**Fix.** The search reads each summary once, keeps the first and the last tile of each hash of ports, and scans only for a hash that occurs. The results are the same bytes.

| processor time of `incidents` on files (one run each, loaded machine) | outage of 55 s | 110 s |
|---|--:|--:|
| Before | 22 s | 72 s |
| After | 17 s | 47 s |

**Test.** `TestSearchForBlocksScansNoTileForEachAbandonedHandshake` failed before.

**Left.** Twice the outage still takes 2.7 times as long. Of the 47 s, 13 replay connections in the decoder, of which 7 search 125 s back for the start of each, and 11 follow each open block to its end from every tile.
Each of these reads at most 125 s, so the growth should become linear beyond that; this was not measured.
`TestFollowingABlockFromEachTileIsLinearInItsLength` is the expected failure.
