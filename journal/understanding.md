# Covered must mean understood

## Problem

On `90afa06`, twelve ordinary mistakes (snapshot length, byte order, ports, addresses, filters, one direction, wrong interface, swapped and merged
files) gave `complete` answers that were empty or wrong. The decoder counted what it could not read, but no answer used the counts. Messages of a
component on another host than the model's were dropped.

## Options

| Option | Result |
|---|---|
| A threshold on the existing counters | Not built. They count scanners and syslog too, and are zero for a wrong port, filter or interface. |
| Recognize application traffic by its content wherever it was not routed (chosen) | Finds snapshot length, ports, byte order, addresses, foreign files and encapsulations from one tile of the host's own tap. |
| Compare kinds of traffic (peer, direction, transport, port) with the peers' taps (chosen) | Finds the interface and filters on one host. |
| Test the messages that a rule requires (chosen) | The only sign of a filter on every host. |
| "Effect without a cause": a component sends, but receives no trigger | Rejected unbuilt: a worker pool that drains its queue looks the same. |
| Many undescribed requests to one component, and no described one | Built and removed. It missed the case that prompted it, and users may describe only some endpoints. |
| No SYN, RST or empty ACK in a capture, or connections that start without a handshake | Rejected unbuilt: the captures converted from public traces have 42 such connections at one host, no packet without payload, and must be complete. |
| Idle connections without an empty ACK, if the packets have TCP options (chosen) | The options tell a real TCP stack from a generator. On the real application's second run with only payload packets, complete answers fall from 497 of 504 to 1, and confident wrong steps from 7 to 0. The 55 confident wrong causes of the first report were gone before this change. Unfiltered, and with 3%, 30% or 90% tap loss, all 504 stay complete. |

Selection used to screen a host by the packets of the window alone. That cannot see a wrong interface, and would have made the status depend on
whether a delta is stored, so the screen was deleted; `7923255` has its last form. A cold selection now computes the observation.

## Measured

`kilnsim simulate --hosts 24`, 67 queries. With the own-tap signs and the comparison of kinds, the filter for TCP alone still gave 67 complete answers:
only events use UDP there. Required events and frequent timers brought that to 0. For the filter that lacks port 7002 on every host, required calls made
61 partial; two others were complete and empty until a query by component scanned every host. In the other rows, every complete answer that was compared
equals the clean one. Fifteen scenarios of both applications name no range as not understood.

## Wrong guesses

- Absence was first judged over 750 ms. A host whose clock is 1.9 s ahead was then said to lack its peers' traffic (fault seeds 329, 507).
  It must hold over the skew limit on both sides, and over 16 s where coverage is absent nearby.
- A busy host consults peers only after a sign of loss, and a filter leaves none: on the real application, 455 of 504 answers stayed complete, with 93
  confident wrong causes. Auditing every neighbour once in 2 s would add about three exchanges a tile, and as many parsed tiles to a cold query as it has neighbours.
  Auditing only those of which the model expects messages that the tile lacks adds 0.03 exchanges a tile, and leaves 7 complete answers and no confident wrong cause.
- A filter for requests on every host needs no peer: the acknowledgements advance.
- A reused port after a pause looked like an interrupted capture, until a SYN or FIN ruled that out. A loss burst beside a pause can too, so the skipped bytes must reach those of half a tile; a vote of the connections failed on small sites.

## Addresses and failover

| Option | Result |
|---|---|
| Replace every address by the first of its host | Rejected: two networks with equal ports would share one sequence space, and `wire` would be wrong. |
| Resolve each connection by the tap that holds its segments (chosen) | No cost for a site with one address a host. Otherwise one exchange for each candidate and tile. |

A host first recovered a service address's packets whenever it had used the address before and after them. A dead primary that retransmitted once then
took 197 of the standby's messages for its own lost ones. It now also checks that no other holder's tap has the segment.

On seeds 9001 to 9008 (`kilnsim accuracy --applications signalling,random --scenarios failover --hosts 18 --queries 100`), `stated-cause` outside the
switch was 99.7% for signalling and 92.3% for random applications, against a target of 99%. Of the confident causes, 0% and 0.12% were wrong.

## Clocks

- One reply was two steps at 2.5 s of skew because recovery reaches 2.5 s, and a join 2.1 s. Nothing is now recovered beyond the limit: 33 and 40 messages before, 0 after.
- `clock_skew` was named at 1.9 s because absent coverage was tested at the packet's time, not over the range in which its copy can lie.
- For idle hosts, the nearest common packet decides. One or two messages were still recovered at 5 s of skew in about half of the seeds. Testing each host against
  its neighbours did not help; the cause was an unacknowledged segment that counted as delivered. Since then 0 of 12 seeds fail.
- After a clock step, 4 of 192 cases duplicated a message that lay in a real burst by chance. Trusting only short bursts left 3; trusting none below 400 packets a
  second left 0 of 192, five of whose eight seeds were new. Never trusting one would delay most fresh answers by 2 s.

Tuned on: seeds 1 (24 hosts), 2 to 26 and 101 to 118 of the unit workloads, 11 and 21 to 25 of `failover`, 31 of every scenario, and the real application's second run.

## Detailed rules: the signs, as of `5f4e611e`

A range counts as covered only if its application traffic was understood. Otherwise every answer that depends on it is partial,
also one without traces, and `detail` names the cause and the remedy. What can be read is still shown.

| Cause | Sign |
|---|---|
| Snapshot length | A packet lacks more than the opaque end of a binary message. |
| Wrong ports or transport | A described message on a port that no protocol lists. |
| Wrong byte order, magic, codec or check code; TLS or HTTP/2 | A connection between two hosts with components that yields no message. |
| An unlisted address, component id, SCI name or HTTP port | A described message that has it. |
| Another host's file, a mirror port that `taps` lacks, a changed or moved address | Described messages between two addresses that the host does not list. |
| Unsupported link type or encapsulation, IPsec, MACsec | The host's packets inside frames that are not parsed, or only such frames. |
| Wrong interface; a filter for one direction, transport or port | In three separate bursts, the tap lacks packets of one peer, direction and port that the peer's tap or the acknowledgements prove, and it holds none of them for 2.5 s on either side. |
| The same filter on every host | Calls succeed without a call that their rule always makes first, a handler makes its first calls without its trigger, or a protocol on which running components must send has no packet. Only some hosts show this. A query by host or component asks up to 8 of them if one of its components has no message in the last second of the window. |
| A filter for packets with payload | Within 4 s, TCP connections become idle for 500 ms at five separate times, and the tap has no TCP packet without payload. Or a new connection starts while no such packet is in the last 4 s. Only for packets with TCP options, which a capture generated from spans lacks. |
| A filter that drops SYN | Within 4 s, five new connections end with a FIN, and the tap has no SYN. A connection is new if it had no packet for 128 s, or in all the covered time before it, of at least 10 s. If it has empty acknowledgements, it must start with one, as after a handshake. Also only with TCP options. |
| An unlisted address that ends in `.255` | The receiver's tap lacks a datagram in a unicast frame or, if the link header does not tell, every datagram of that flow for 16 s. |
| Translated ports | A peer's connection is in the tap with other ports. |
| An interrupted capture | After up to 10 s without a frame (55 s if other services had steady traffic), TCP connections resume beyond more bytes than a loss burst takes, which were neither outstanding nor missed next to the silence. See below. For RaSTA, two or more PDUs are absent from a silence of up to 4 s. |

Each sign needs traffic that reads as the application's. (Traffic to a listed component that no protocol describes affects only the traces to which it can belong.) So other services, scanners, health checks, a flooded or corrupt frame, an idle
host and tap loss leave an answer complete. A message of an undescribed type between known components is a step of type `unknown`.
If it has the id of a call that has no other reply, the answer about that call is partial.

Some signs need other tiles, or a peer's tap. While those are not flushed or unavailable, the answer is partial and names them, so a complete
answer stays complete. The sign of a wrong interface or filter needs 2.5 s of later packets, and 16 s near absent coverage.

A paused mirror port and an idle host both have no frames, until the connections resume. A silence that follows 20 packets in 500 ms or 2 s of steady traffic, and
leaves a TCP connection open or has `binary` datagrams of the host, awaits its end for up to 10 s if there is a sign that the host is not idle:

- Each 250 ms of the last 2 s had a frame, and a TCP connection is open. If each had a frame of another service, UDP is enough, and the wait is up to 55 s.
- A TCP payload is unacknowledged.
- A peer's tap holds packets of the host in that time.
- The model has a timer on the host that must send three times a second.

If the frames of other services stop too, and neither this tap nor those of its last peers resume, the first 55 s are `not_understood`. Any other silence is complete at once. If it was an interruption, only its last 250 to 500 ms are named. Datagrams that resume with the number 0 or 1 count as a restart.
