# Mirror ports

**Problem.** One tap covers many hosts, but storage, coverage, certificates and the engine are per host.

| Decision | Chosen | Rejected |
|---|---|---|
| Where to split | At the agent, so that collectors and queries know only hosts | On read: each query of a host would parse the packets of 200 |
| Files | Split once, into memory or a temporary file | A filter on each read, for the same reason |
| Spool | One bundle a tile, with the segments of all hosts | A spool a host: 200 `fsync` calls a tile |
| A packet seen once where most are seen twice | Only its sender's, unless its hosts exchange a packet within 100 ms | Always both ends': 232 violations in 64 outage workloads. Always the sender's: each dropped copy would be a gap |
| A TCP message on a mirror of the ingress | Read at its last retransmission | A splitter that waits for the acknowledgement would delay each tile |
| A tile that takes over 125 ms to encode | The remaining segments are not compressed: 48 instead of 31 bytes a packet | Dropping: 220,000 of 6 million packets |

The simulator draws the same random numbers for clocks with and without shared taps. Every other tap shows internal packets once; a burst takes both copies, so the loss of one copy has only a unit test.
Seeds 1, 7, 101, 102 and 30001 to 30008 were used for tuning. The figures are in [mirror-ports.md](../docs/mirror-ports.md#measurements).

## Limits

- The agent's profile is flat: 30% encoding, 21% splitting, 11% reading the ring, 7% garbage collection. It takes 1.85 µs a packet on a quiet core and 2.6 µs on an overloaded machine, and 500,000 packets/s allow 2 µs.
- Outages cost most under a mirror of the ingress, since a receiver seems to hold what the switch lost. The search for the reply to such a datagram can reach the end of the captures, which makes the answer partial.
- A datagram that is lost in the last 100 ms of an interruption counts as received.
- The solver has no unsent replies. If a caller's host reboots while the reply is queued, the call is `unanswered`; with a tap on that host, the same call has both outcomes (`host-reboot`, signalling, seed 101).
