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

## Admission by cost class

The first admission remembered an overload for 2 s and one slow query for 10 s, for all queries alike. Each cost class now has a limit
that follows latency, and that an idle class forgets.

Four collectors on four shared cores, 600 hosts, `--presolve none` and a 72 MiB cache got 400 failure queries at 25 a second. One at
a time they answer 1.5 to 2 a second before, and 2.5 to 3 after, since the later builds also have the new [transport](peer-calls.md).
Concurrent queries share tiles, which is why goodput can exceed that.

| Build | Complete in about 20 s | Median refusal |
|---|---|---|
| Before | 19, 29, 16 | 4.0 s |
| Adaptive limit, queue in order | 99 | 45 ms |
| Also refusing by the estimated wait at any queue length, and starting the newest first while slow (chosen) | 100, 95, 104 | 42, 17, 18 ms |

The last row cut the 90th percentile of the answered queries from 7.0 s to between 5.1 and 5.8 s.

Twelve collectors on the same four cores answered 28 of 300 with the second build, against 10 before and about 60 one at a time. Even two
queries on each are too many there. A limit for the whole cluster would fix that, and is not built.

## The known refusals

| Case | Result |
|---|---|
| 12 collectors, 60 agents for 10 s, no fault, now on four cores shared with other jobs | The first release refused 35 of 118 queries. Two later builds refused 25 and then 1 of 120, at different loads of the machine. Each of these runs fails `availability`. |
| Seed 181, refused after the overload | Passed, in one run. |
| One clock 2 s ahead; 6 collectors, 14 replayed hosts, 290 queries | The first release refused one at 9 s, with a 90th percentile of 6.1 s. Now none, 3.6 s, and at most 4.3 s. |

We guessed that the skewed queries held solver slots while they waited for a flush. They do not; the cost is CPU time. The search for a
message's other end reads 2 s to both sides, reaches unflushed tiles, and each query computes those for itself. That is seven times the
cache misses of the same run without skew, and 44% of the answers are partial. The cheaper transport and pipeline hide this, and do not remove it.
The run also showed a message in two traces after the step, which was a phantom recovery in `observe`.
