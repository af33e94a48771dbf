# Congestion collapse between collectors

`kilnsim faults --faults none --collectors 12` with TLS, 60 agents and 5 queries/s, confined to 8 cores, collapsed without any
fault. One collector had 2,179 open files and saw 3 of 12 collectors as live. Our own tests had missed it: they used no TLS under
CPU shortage, and no queries for data that was about to be flushed.

Three loops made slowness cause more work.

- HTTP/1.1 needs a connection for each concurrent request, and a cancelled request closes one. Each costs a TLS handshake.
- Hedges fired after fixed delays, and repair replaced the copies of collectors that were only slow.
- Each read that waited for an agent asked every collector, every 40 ms.

One run of each build:

| build | complete, partial, refused | longest query | segments acknowledged twice | peak memory |
|---|---|---|---|---|
| before | 60, 21, 23 (3 without a response) | 12.6 s | 260 | 366 MiB |
| HTTP/2 between collectors; hedge delays of three times the latency, at most three requests per batch; repair waits 3 s | 79, 3, 29 | 9.7 s | 28 | 142 MiB |
| and one shared poll of watermarks for all waiting reads | 110, 1, 0 | 9.1 s | 8 | 95 MiB |

The changes of the second row were not measured apart.

Two later runs, with other jobs on the same 8 cores (load average near 80), refused 31 and 35 of about 110 queries at their deadline.
One collector's profile showed mostly requests between collectors, and little solving. A read asks every collector after a fixed
50 ms, which is probably a fourth loop. A variant that asks the likely holders first, with an adaptive delay, is not adopted: both
sides of its comparison timed out on the overloaded machine.

HTTP/2 costs ingest about a tenth. `BenchmarkIngest` with 6 collectors, alternating, gave 577,000, 810,000 and 554,000 packets/s per
core before, and 591,000, 519,000 and 502,000 after. Agents stay on HTTP/1.1: they have few requests in flight, and after an outage a
new connection works at once, while a shared one waits for TCP's backoff unless it is pinged every second.
