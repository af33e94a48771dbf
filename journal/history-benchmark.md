# A benchmark for old failures

## Problem

The replay of `90afa06` played a capture of 40 s once. Everything that it queried was seconds old and fitted every cache, and its
queries shared tiles. It reported 99.8% within 1 s for a cluster that answered 17% of the old failures in that time. A benchmark for
"last night" needs full load for ten minutes or more, a history that no query has read, and a cold restart. Ten minutes of pcap are 130 GB.

## Options

| option | cost | verdict |
|---|---|---|
| Simulate as the replay goes | 15 s of 600 hosts take 274 CPU s, on one event queue. That is 18 cores in real time, and the regions are connected, so it does not shard. | Rejected, not built. |
| Loop pcaps, with new connections in each iteration | Each iteration would start with tens of thousands of handshakes, UDP sequences would jump back, and call ids would repeat within `--max-activation`. The product would be measured on restarts. | Rejected, not built. |
| Loop pcaps, and parse the payload to renumber it | After tap loss, the second half of a split segment cannot be framed. Removing splits or loss would make the traffic easier. | Rejected, not built. |
| **Let the simulator list each frame's counters** | 4.0 GB for a period of 15.6 s. The sender adds a stride to each counter, recomputes the checksum, and knows no protocol. | Chosen. |

A period must start and end with nothing in flight. The sources stop at `--duration`, and the last traces took 0.59 s more. The load is
raised by 0.7 s over the duration to make up for it: seed 77 gave 1,503,000 messages/s over the period, and 1,560,000 in its active part.
So the collectors get a nearly idle half second every 15.6 s, which a real site would not give them. Overlapping the end of one iteration with
the start of the next would remove it, but would interleave two iterations on one TCP stream.

The IP id is not continued; it jumps once for each flow and iteration. Stored size was 24.2 bytes a message and copy on 30 hosts, or about
16 a packet, as for plain captures. That also shows that the recomputed checksums are valid, since the segment format stores invalid ones.

The senders run the product's own agent, with its spool. A shard of 100 hosts at 472,000 packets/s took 39.7 CPU s in 31.2 s, and read no
tap more than 21 ms late. The whole site needs about six cores, against about five for the earlier replay of pcaps (measured on other machines).

## Queries

Uniform draws with replacement collide: 1,200 queries on 600 s leave many pairs within one tile of each other. The history is therefore cut
into equal parts with one query each. The scorer subtracts the strides from an answer's sequence numbers, and keeps one cross-answer
check for each iteration, since the same truth serves all of them.

CPU for each query is the difference between a phase and an idle phase of whole periods. The idle phase comes last, because the phase just
after a restart includes catching up. In the first run on `90afa06` (30 hosts, on a busy machine) the freshness phase came out at
-24 ms a query, so the method resolves nothing below some tens of milliseconds when there are few queries.

Seeds used while building it: 1 and 77.
