# Telling TCP connections apart, and events for failed ones

## Problem

`90afa06` reassembled one stream for each 5-tuple. A reused port or a second VLAN with the same addresses mixed two
sequence spaces, and a body that ends with its connection swallowed the next response. With real nginx, 12,000 healthy
connections from 500 ports (`tests/protocols`, `TestHealthyShortConnectionsGiveNoFinding`) gave **5,747** `unanswered`
findings. A connection without payload gave no event, so a dead back end was blamed on its caller at confidence 1.

## Separating connections

| option | result |
|---|---|
| Add the VLAN id to the flow | Not built. One tap sees a tag and the other does not, so the flow would differ between them. One connection that is mirrored with and without tags (`link/vlan-same-addresses.pcap`) would be three. |
| Add the initial sequence number to the flow | Not built. A tile in the middle of a connection does not know it, and a pure function cannot search back without a bound. |
| Split each tile by SYN and by the nearest sequence and acknowledgement numbers, and link the parts between tiles | Chosen. The same capture gives **0** findings, and all 24,000 steps without a gap. |

The VLAN is only a hint: a segment on another VLAN starts a new part unless it continues the old one, and parts whose
numbers overlap in both directions are merged again.

What failed on the way:

- "A SYN with the same number after payload is a new connection" split the corpus capture, whose copies are 50 ms apart.
  Such a SYN is now a copy if it has another VLAN.
- Nearest distance alone failed on 5 of 48 generated cases with constant or slowly rising initial numbers: the closed
  connection was as near as its successor. A SYN now marks the earlier parts of its VLAN as replaced.
- Accepting known components on any host at the start of a segment let a protocol without a magic lock onto a shifted
  header, which lost 217 of 282 messages in one generated stream. Such a header must now belong to a whole message.

Two VLANs with equal addresses, ports *and* sequence numbers stay one connection; their message ids would be equal anyway.

## Failed connections

| option | why not, or why |
|---|---|
| An outcome field on the call | The tile of the call would have to read ahead until the connection ends, which delays every open call. |
| A reply event for the RST, FIN or ICMP error, and a call event for a SYN that led to no request | Chosen. The closing tile looks back, as for any reply, and pairing, recovery and the solver need no new mechanism. |

A SYN needs a look-ahead, which follows its retransmissions for at most 4 s: a connection that succeeds at the second or
third SYN has recovered and is no failure. An abort is stated only if the callee's sequence numbers leave no room for a reply
that the tap missed.

## Retransmissions after an outage

`90afa06` searched 1 s back for the earlier transmission of an acknowledged segment, so an outage of 3 s showed a message
twice. Nothing in a retransmission marks it, so the search now runs until the flow's previous activity, for at most 16 s.
We expected this to be too expensive, since an ingest pass keeps only a few tiles. `BenchmarkStages/lookback` counts the packets
read from older tiles, per packet decoded: 0 before and after at 60 hosts (seed 77), 0 and 0.008 at 120 hosts (seed 77), and 0.02 and
1.07 at 16 hosts with 100 messages/s each (seed 78), where tiles are small.

That still showed a message twice after a longer outage. Searching 125 s of packets for each idle flow would parse a host's traffic
many times over.

| option | why not, or why |
|---|---|
| Mark the tiles that hold a retransmission or an unacknowledged segment, and search only those | A receiver whose ACK is lost at the start of the outage holds neither. |
| Cache a summary of each tile's flows | The cache holds seconds, so a flow with one message a minute would parse that minute again. |
| Store 2 bytes for each TCP connection in the delta, and skip by them | Chosen. |

The first version skipped only beyond 16 s. A profile of the cluster then showed that the earlier guess, that the look-back is nearly free,
came from captures too short to leave the cache: it was 5.5 of 292 CPU s at ingest, and a third of all parsing. Skipping beyond 1 s left 1.2 s of 255.
With HTTP, a skipped tile can hold recovered segments, so the skip is kept only if the sequence numbers of both directions adjoin across it.

The search records only the tile of such a delta as its input. With the delta's own inputs, each delta of an idle flow would depend
on all earlier ones, and the expiry of the oldest would invalidate them all.

Capture files have no deltas, so their search parsed every tile. With an eighth of the connections of 24 hosts idle for 126 s (seed 77), one query took
3.6, 3.2 and 2.3 CPU s instead of 0.8. The index of a file now keeps the same hashes for each 512 KiB, and the query takes 1.0, 0.9 and 0.9 s. Indexing
costs about 6 ns a packet more. The index only spares the filter of a tile that would exclude the connection too, so files and cluster read the same tiles.

## Cut HTTP bodies

The look-ahead for the close ended 1 s after the header, so a body that stalled and was then cut counted as a success. A second event in the
closing tile would have given one call two replies. The header's tile now waits until the body ends, for at most `MaxActivation`, and
reassembles only when a segment can be the last. A caller that closes within a body is left as answered: a health check does that on purpose.
A `text/event-stream` is not awaited, since each would keep its tile partial for the whole limit.

## UDP on two VLANs

Two counters in one flow gave false holes. Holes are now found for each VLAN, after merging the VLANs that share a datagram in the tile.
Duplicates are still removed across VLANs. If both counters have the same value within the clock skew, the two messages share an id, and only their headers tell them apart.

Tuning inputs: the field cases, the capture corpus, and the generated tests (seeds 0 to 59).

## Detailed rules: connections, as of `5f4e611e`

Copies of a packet, as HSR, PRP, a bridge or a mirror port produce them, are one message; that of a SYN may be 250 ms late.
A received TCP segment counts as corrupt, and is ignored, if a retransmission within 250 ms has other bytes and precedes the acknowledgement. If the sender's tap has the segment within 250 ms of that time, it decides which copy is corrupt, and the retransmission may take 16 s.

Connections with equal addresses and ports stay separate, whether a port is reused or two VLANs have the same addresses.
SYNs and sequence numbers tell them apart, so the two taps need not see the same tags. UDP flows with equal addresses
and ports on two VLANs each have their own sequence numbers, unless a datagram on both shows that one VLAN mirrors the other. TCP connections on two VLANs with equal sequence numbers too make the answer `partial`. A TCP retransmission is one message with its original, as is a datagram that is resent within 1 s. If a sender repeats its first datagrams, it may have restarted instead, so the answer is `partial`.

A connection that fails is part of the trace, for every codec on TCP.

| Packets | Result |
|---|---|
| An RST answers the SYN, and the caller does not connect by repeating it within 0.6 s | A call with the outcome `connection_refused` |
| An ICMP destination unreachable error answers the SYN, and the caller does not connect by repeating it within 4 s | A call with the outcome `host_unreachable` |
| Nothing answers the SYN within 4 s, or the caller never accepts the answer: it repeats its SYN, or resets an answer after 250 ms | A call with the outcome `connection_timeout`. The repeated SYNs are one call, also if the first carries the request. If the SYN is not repeated and the capture has dropped packets there, the answer is `partial`. |
| The callee closes or resets the connection first, with calls open or within a binary reply | Each of them has the outcome `aborted` |
| The callee resets the connection (with `http1`, or closes it) within 250 ms, before any request | A call with the outcome `aborted` |
| The callee closes or resets the connection within an HTTP response below status 400 | The call has the outcome `aborted`, and no reply. That includes an RST in a body without a length, an RST before a lost segment is retransmitted, and a close after the caller's half-close. So a window with the header of a response is complete only once its body has ended. A `text/event-stream` is cut only by an RST or within a chunk, in its first 4 s. |
| The caller closes first | Its open calls are `unanswered` or `timeout`, also one whose HTTP header, or body with a length or chunks, had stalled for 100 ms, unless its media type is that of a feed (such as `text/event-stream` or `application/x-ndjson`), or it can be an idle feed (see below) and is JSON without an open bracket or has paused half as long before. If the caller resets while its receive window is below half of its greatest size, it has left the body unread, so the call succeeds. If the tap has missed that window, the same holds after 32 KiB of the response, unless the callee had ended a write and sent no window probe for 1 s. A `binary` reply may still come on another connection, so it is sought as long as the captures last; 1 s after the callee's close is enough |
| The caller closes, and answers the late reply, or the end of a `binary` one, only with an RST | The call has the outcome `timeout`, and the reply is its child. A caller that half-closes and acknowledges the reply has read it. |
| The callee hangs for `--max-activation` within a `binary` reply, an HTTP header, or a body with a length or chunks | The call has no reply. A chunked body counts by its status if it can be an idle feed: it stops between two chunks, is no HTML, image or PDF, and, as JSON or text, is empty, ends with a whole object, array or line, or has no lines or open brackets and has paused for 1 s before. Within an open JSON bracket, a whole line, or a whole object or array in the outermost array, counts only if the body has lasted 1 s or paused for 100 ms before. Bytes that are neither acknowledged nor retransmitted show a loss at the tap, and no hang. |
| The network loses a reply, and the callee's RST arrives | The call is `aborted`, and the reply is its child, `not_delivered`. |
| The connection ends within a `binary` call or event, after its header | The message has the fields that were sent. A call is `unanswered` if the caller ended it, and otherwise `aborted`. |
| The handshake takes at least 100 ms, and the caller writes within 50 ms after it | Those messages are the backlog of a blocked interval, and the timeout of such a call may count from its request or from its transmission. A request that a pool leaves without the connection has a `not_sent` gap. That holds instead of `connection_timeout` for up to `--max-activation` (at least 16 s), so a timeout is final only once the next SYN is overdue. |
| An RST ends a call, and the callee's tap holds neither and shows no loss | The call's `delivery` is `unknown`, without a gap, since a firewall may have answered. |
| Both ends receive an RST that neither tap shows as sent | A firewall has reset the connection. Its open calls are `aborted`. |

An RST whose sequence number was already acknowledged is ignored, as its receiver ignores it.

A connection without a request counts only if a component of the source host may call one that can listen on that port.
A probe that connects and closes, and a scan of more ports than the host has components, give no step.

A caller whose FIN follows its call within 5 ms has half-closed the connection. If the callee closes over 5 ms later without a reply, the call is `aborted`. A sooner close may answer a cancellation, so the call is `unanswered` or `aborted`.
