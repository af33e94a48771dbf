# The cost of observations

## Problem

A cold failure query at 600 hosts parsed 1,811 tiles, decoded 540 and made 2,628 exchanges (requests for a peer's packets) in 43.5
serial rounds. These are means of 20 queries from `TestReportColdQueries`, which holds every exchange until no goroutine can run.
Times come from a shared 32-core machine, pinned, in three alternating runs.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| Index replies by the time of their call, and keep four observations in a `ReplyFinder` | One `FindReply` | A scan of the tile; not timed | 26 ns |
| Request at once the peers with a hole, their adjacent tiles and, if the loss is certain, every neighbour | Rounds; exchanges | 43.5; 2,628 | 22.4; 2,670 |
| Compare taps without sorting, build a clock map on demand, pair through a pooled table, share the decoded events (not measured apart) | All tiles of 60 hosts, with parsing and decoding | 1,670, 1,695, 1,853 ms; 677 MB | 1,104, 1,526, 1,380 ms; 528 MB |
| Screen a host by the packets of the window alone | Tiles parsed; own taps decoded | 1,207; 215 | 966; 0.2 |
| Decode the next tile only if a hole reaches back | Tiles decoded | 224 | 184 |
| Load the inputs of an uncached stage in parallel | Rounds with remote tiles | 43.1 | 27.6 |
| The last three together | Cold query | 260, 253, 275 ms | 213, 210, 229 ms |
| | Warm query, which decodes its window again | 4.7, 3.8, 4.2 ms | 6.2, 6.7, 6.0 ms |
| Cache a quiet host's exchanges, which three repairs read | Exchanges for all tiles of 100 quiet hosts | 169,381 | 88,412 |
| Read a backward search for a first transmission in growing batches | Rounds with remote tiles, 100 quiet hosts | 61.2 | 47.4 |
| Cache a tile's holes; skip a tile whose call ids all follow a late reply's | All tiles of `storm`, 20 hosts | 879, 900, 883 ms | 822, 933, 868 ms: within the noise |

The last change stays because the search was quadratic in the call rate. Between these rows the solver stopped reading the tiles
of most slow calls, which took observations from 222 to 93 and rounds from 22.4 to 9.4. Observations are the same in 11,923 of 11,924
tiles of 13 workloads; the other, at the end of a capture, gained a range of possible loss.

## Rejected

- **Skip a peer whose flows continue across the burst.** Those were 47% of the exchanges, and gave 12 of 30,197 recovered packets.
  But continuity says nothing about a flow with that peer that was idle, and rare messages are what failure queries follow. Counted, not built.
- **Repair the next tile only if its own packets show a hole that reaches back.** It saved 12% of the repairs and 5% of the parsed
  tiles, added 7 to 10% to the rounds, and changed about 1% of the observations.
- **Exchange a few milliseconds instead of a tile.** An exchange is 1.8 kB, and the peer must parse its tile anyway. Not built.
- We expected the single reads of `findClock` and `isDelivered` to matter. They were 16 of 5,731 batches.

## Look-ahead

It is unchanged. Of 2,400 observations at 600 hosts, 2,023 read two tiles ahead, 325 three, 45 four and 7 five.

## Clock steps

After a step of 2 s, one message was in two traces of a complete answer: the host's copy lay outside the three compared tiles, so
it was recovered as well. Steps of 0.4 to 2 s duplicated up to 423 messages of a host. Searching the past for the copy is cheap, but
searching the future delays an answer by 2 s, so that needs a condition.

| Condition for searching later tiles | Cases with duplicates, of 16 |
|---|---|
| Never, and no earlier tiles either | 12 |
| A packet out of order with its flow, or a tap silent for a tile | 4 |
| Also disorder anywhere in the peer's tile | 4 |
| A packet out of order, or one that nothing follows and that lies in no proven burst (chosen) | 0 |

Without a step, the chosen condition held in none of 32,168 repairs at 600 hosts, and in 30 of 2,900 on quiet hosts with heavy loss.
Other seeds then showed two more cases: a comparison shifted by one tile, and a backward step whose overlaid periods happen to
bracket a packet. With both handled, one of 216 cases (six seeds, three rates, twelve steps) still duplicates one datagram.
