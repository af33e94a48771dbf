# Joining two taps always

## Problem

A host above 1,000 packets a second read a peer's tap only after a sign of loss. Each loss without a sign needed another detector, and the
remaining ones gave split traces and false timeouts in complete answers (`silent-burst`, `missed-original`). That code is in f6915996.

## Options

| Option | Outcome |
|---|---|
| Read every peer, and search each copy along its connection (`engine/link`) | Chosen. Five expected failures pass. |
| Merge the anchors of several tiles until both directions have one | Chosen. With 150 ms of delay, anchors of one direction misdate the other by a round trip. Three of four `slow-link-loss` cases pass. |
| Seek the clock offset 32 s back instead of 8 s, in stored summaries | Chosen. One case of 5.5 passes, but this only moves the horizon. |
| Store sequence ranges and times in `flow.Summary` | Not built: an estimated 35 bytes a connection would triple the deltas. It holds ports, peer and state, and a delta grows from 464 to 564 bytes. So the join reads the peer's packets, not its summaries. |
| Trust an estimated time if a later anchor exists | Wrong. After a backward clock step, up to 955 messages of a host were both captured and recovered. |
| Stop the backward search at the first lower sequence number | Wrong. That number can lie in the period before a step (up to 4 doubled messages). |
| Take a distant TCP segment of one direction for an anchor | Rejected: two transmissions of a SYN would pass for a skew of 1 s. |

## Measurements

From f6915996 to c3a40a14, on a shared and loaded machine.

| Measure | Before | After |
|---|--:|--:|
| `BenchmarkReadTiles/encode`, ns a packet, three alternating runs | 1,219 to 1,564 | 2,126 to 2,319 |
| Its exchanges, and its batches, a tile | 9.7; 1.2 | 35.8; 16.6 |
| Complete answers of 623 in `TestCompleteAnswerDoesNotChangeWhenASilentAgentDelivers` | 106 | 111 |
| Failed variants of `kilnsim wire check --variants 300` | 42 | 43 |

Reading the three tiles of an earlier clock together then cut the batches to 6.9. The target of no slower ingest is missed, and the join has not been profiled. The generated variants show no gain. They were first run after the change, and their
failures have not been analysed. Seed 32 was a regression: a tap's own duplicate passed for a retransmission (`TestCopiesInASkewedTapAreNoRetransmissions`). Only it and the seeds of existing tests were tuned on.

## Not done

The decoder still reads unjoined packets for distant tiles, which causes `missed-syn`, `split-failure` and the TCP half of `overtaken-packet`. For that reason
`isLaterTransmission` recovers no unacknowledged original whose copy lies over a tile later: recovering it gave two messages. The remedy is a stage that joins
one pair of hosts in one tile, read by `history.readConnection` unless the host's own sequence numbers adjoin and the tile is over 4 s before its next segment.
The test for skew beyond 2 s still has its own searches.
