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
