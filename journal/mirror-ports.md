# Mirror ports

**Problem.** One tap covers many hosts, but storage, coverage, certificates and the engine are per host.

| Decision | Chosen | Rejected |
|---|---|---|
| Where to split | At the agent, so that collectors and queries know only hosts | On read: each query of a host would parse the packets of 200 |
| Files | Split once, into memory or a temporary file | A filter on each read, for the same reason |
| Spool | One bundle a tile, with the segments of all hosts | A spool a host: 200 `fsync` calls a tile |
| A packet seen once where most are seen twice | Only its sender's, unless it is of TCP and its hosts exchange a packet within 100 ms | Always both ends': 232 violations in 64 outage workloads. Always the sender's: each dropped copy would be a gap |
| A TCP message on a mirror of the ingress | Read at its last retransmission | A splitter that waits for the acknowledgement would delay each tile |
| A tile that takes over 125 ms to encode | The remaining segments are not compressed: 48 instead of 31 bytes a packet | Dropping: 220,000 of 6 million packets |

The simulator draws the same random numbers for clocks with and without shared taps. Every other tap shows internal packets once; a burst takes both copies, so the loss of one copy has only a unit test.
Seeds 1, 7, 101, 102 and 30001 to 30008 were used for tuning. The figures are [below](#measurements).

## Limits

- The agent's profile is flat: 30% encoding, 21% splitting, 11% reading the ring, 7% garbage collection. It takes 1.85 µs a packet on a quiet core and 2.6 µs on an overloaded machine, and 500,000 packets/s allow 2 µs.
- Outages cost most under a mirror of the ingress, since a receiver seems to hold what the switch lost. The search for the reply to such a datagram can reach the end of the captures, which makes the answer partial.

## Detailed rules: attribution, as of `5f4e611e`

| Packet | Stored for |
|---|---|
| Between a host of the tap and any other address | That host |
| Between two hosts of the tap, seen once | Both |
| The same, seen twice within 10 ms | The first copy for the sender, and the second for the receiver |
| Seen once, where most are seen twice | Only the sender, unless a packet between the same hosts is seen twice in the next 100 ms of the tile |
| UDP multicast or broadcast | Every host, once. Exclude unrelated ones with `--ports`. |
| To or from a service address | The host whose own address last had that Ethernet address. With a virtual Ethernet address, or behind a router, it is the first host that lists it, even after a failover. |
| Between other addresses | None |

- The hosts of a tap have one clock, and its coverage and drops.
- A packet between two of them has one witness, so nothing recovers it if the tap misses it. If it was seen once and its call fails without an effect, its `delivery` is `unknown`.
- A TCP message that is seen once, and is retransmitted after over 100 ms without an acknowledgement, is read at its last retransmission.
- The tap outlives a dead host, so no answer lacks that host's time. A host's silence is no interruption while another host of the tap has frames.

## Measurements

`kilnsim accuracy --hosts 12 --hosts-per-tap N`, both applications, seeds 30011 to 30018. The outages are `host-death`, `host-reboot`, `link-interruption` and `switch-interruption`.

| | `full`, a tap a host | 4 hosts a tap | Outages, a tap a host | 4 hosts a tap |
|---|--:|--:|--:|--:|
| Flags | `--host-rate 1000 --duration 15s` | | `--host-rate 300 --queries 60` | |
| Failures | 1,247 | 1,263 | 3,840 | 3,840 |
| Stated cause | 99.0% | 99.0% | 83.4% | 82.9% |
| Exact traces | 72.1% | 71.2% | 31.6% | 31.8% |
| Request links | 98.8% | 98.8% | 88.3% | 84.4% |
| Faulty host | | | 91.7% | 90.2% |
| Complete answers | 100% | 100% | 59.9% | 71.6% |
| Violations | 0 | 0 | 0 | 3 |

An agent for 200 hosts ran on one core, with `tcpreplay` on a veth and two collectors over TLS. The packets had 79 bytes, and 91% were between two of the hosts.

| Packets/s, for 15 s | Machine | Dropped | CPU | Peak memory |
|--:|---|--:|--:|--:|
| 500,000 | Lightly shared; one run | 0 | 92% | 238 MiB |
| 500,000 | More runnable threads than cores; seven runs of 12 to 25 s | 27% to 61% | all it got | 242 MiB |
| 300,000 | The same; one run | 0 | 79% | 210 MiB |

So 500,000 packets/s need a core of their own, and leave no margin.
