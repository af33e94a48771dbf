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

## Detailed rules: recovery and skew, as of `5f4e611e`

The two taps are compared by TCP sequence numbers, by the `sequence` of a binary protocol on UDP, and by that of RaSTA.
The missed packets are taken from the peer's tap. Their times on the host's clock are estimated from the nearest packets that both taps hold, to
within 12 µs (the median of `go test ./internal/engine/observe -run RecoveredTime -v`, on any hardware). On a slower link, the error can reach the variation of its latency.

A burst of loss can take a whole exchange without leaving a hole, so every peer's tap is always compared: first by its runs of contiguous sequence
numbers, and packet by packet if the host's tap lacks one, the latency varies by over 1 ms, or the clocks differ by about 200 ms. A received TCP segment is recovered if either tap shows it
acknowledged before its next transmission, or answered by an RST. Bytes that follow an idle time are also sought in the peer's tap, up to 4 s back, since they may repeat a missed original.

A peer's expired time is named wherever its tap would have been read. A peer that was not captured is named around a hole in a flow with it.
A peer whose agent can still deliver is named for the whole tile, unless each of its open flows with the host has packets of both directions in the tiles before and after.
It is then named only around the host's losses, so a connection that the host's tap missed whole, and without any other loss, shows only once that agent delivers.

The two copies of a message are joined if the clocks of its hosts differ by at most 2 s. Beyond that, each tap seems to have missed what the other holds.
So before an absent copy counts as loss, the two hosts' other packets are compared: those within 2 s or, with little traffic, the nearest one in both taps
from 32 s before to 8 s after. Failing that, each is compared with its neighbours, and then the last 512 s are searched.

With skew, or if nothing tests the clocks, nothing is recovered from the peer, and the message has one `evidence` and no gap. The answer is partial, and
names the other host with the reason `clock_skew`. A query that reaches both copies, as a window longer than the skew does, joins them in one step; `--trace` reaches only one side.
Correct the clock, or shift the host's capture file with `editcap -t`. An ICMP error at the sender explains an absent
datagram also with untested clocks, and so does the network if neither host has received anything from the other in those 512 s. A UDP call has the outcome `host_unreachable` if such an error follows within 10 ms. The quoted payload tells several datagrams apart, or else their replies do.

Within 2 s, a missed packet is placed by the offset of the nearest packets in both taps, up to 32 s earlier (on a busy host, about 32,000 frames). Datagrams whose sequence number has wrapped
are told apart by their headers and fields. Without an earlier packet, one in the next 2.25 s places it if the offset is under 190 ms; with a larger one the answer is partial.
Two datagrams are not joined if missing time may hold a better match.

After a clock step, the host's own copy of a packet may lie in another tile, so it is sought for 2.25 s on either side before it is recovered from a peer.
A period that a backward step of over 100 ms has written twice is `not_understood` where a flow shows both passes.

| Subject | Limit | Beyond it |
|---|---|---|
| Peers that the model allows a host | 128 | Only those with which the host has traffic are read. |
| Length of a hole | 4 MiB of TCP, or 4,096 UDP messages | The jump counts as a new connection. |
| Lost messages derived from the length of one hole | 64 | Only those that a call or reply proves are added. |
| Delay of a datagram or of its redundant copy | 1 s, or 1.5 s for the only copy between two captured hosts; with an 8-bit `sequence`, 100 ms and 32 datagrams | The late datagram does not fill the hole, and may be a second message. With a wider `sequence` and two taps, the answer about it is then partial. |

- A hole yields lost messages only if its flow has a packet in the same or the preceding tile, or if a captured call or TCP reply lacks its other half. Otherwise the idle time that holds it,
  of up to `--max-activation`, is `possible_loss` of the trace whose message ends it. So is an exchange that both taps miss if its handler always makes that call first. Any other such loss leaves no sign.
- IP fragments are joined across two adjacent tiles. If only one tap has them in two, the datagram may also show as missed by that tap.
- A filter that lacks a port on every host is found only where three requests within 32 s (1 s above 1,000 packets a second) succeed without a required call, or a
  handler runs without its trigger. For optional calls, only `model check` shows it.
- A filter for packets with payload is not found in about the first second of a capture, on a host whose connections neither change nor idle five times in 32 s (4 s above 1,000 packets a second), or without TCP
  options (timestamps). One that drops SYN or RST is not found if all connections are long-lived. Such a capture shows no refused or aborted connection.
- Datagrams with equal headers, fields and sequence numbers are joined by time. If they seem to arrive over 100 ms early or 250 ms late, the answer is partial.
- Traffic with a host that has `captured: false` passes one tap, so nothing that this tap misses can be recovered. A call from it has both outcomes if its TCP reply is repeated or reset, and not acknowledged within 500 ms.
