# Live runs and their ground truth

## Problem

Answers at 600 hosts had to be scored against the truth, with real capture, injected skew and burst loss, no identifier on the wire
and no test code in the product.

## Skew and loss

| option | outcome |
|---|---|
| Flags in the agent | Rejected: test code in a program for safety controllers. |
| Time namespaces | Rejected: they do not offset the wall clock. |
| Copy packets to a second interface after a delay | Not built: the copier's scheduling jitter would be as large as the 200 µs causal gaps. |
| Copy with `SO_TXTIME` into a veth pair | Chosen. Within one namespace the kernel keeps the chosen time as the receive timestamp, so the truth knows every capture time exactly. |

The copier reads a ring in blocks, so its copies are up to a block timeout old. Every tap clock therefore leads by 400 ms.

## Truth

Ten minutes at full load are 900 million messages, so logs stay on their hosts, at 32 bytes for each end of a message, and the load
generator walks from host to host. Messages are joined by flow and stream offset. `TCP_REPAIR` could give the absolute sequence number,
but the tap sees the SYN anyway. Joining and scoring 96 answers on 610 machines took about a second.

## CPU cost of a host

Measured on 19 one-core virtual machines, at a mean of 2,500 messages/s each.

| variant | share of a core, by host |
|---|---|
| Event loop under `SCHED_FIFO` | 9% to 87%, and only 90% of the load was offered. The likely cause is the Go runtime spinning on a thread of lower priority. Removed. |
| `nice -n -10`, sleeping in an ordinary system call | 11% to 24% |
| The same, sleeping in a raw system call, so that the runtime's monitor thread stays asleep | 9% to 22% |

The user-space network tunnel took about as much again. Hosts up to 4.8 times the mean rate would not fit one core, so the busiest
quarter of the large run got two or four.

## What the large run showed

The application offered its 1.5M messages/s at the first attempt, and ingest kept up throughout. Queries did not.

| setting | result |
|---|---|
| 20 queries/s, 64 admitted per collector, 138 ms skew | Collapse: 1,801 of 1,895 ran into the 9 s deadline, with a fifth of the CPU idle. |
| 4 admitted per collector, and a bound on each query's tiles in progress; 12 queries/s | 49 of 144 refused; median 7.3 s. The two changes were not measured apart. |
| The same at 4 queries/s | All 58 complete; median 3.4 s. |
| The same at 1.5 queries/s | Median 2.1 s. |
| 4 queries/s after synchronizing the clocks | Median 2 to 3 s at first, then mostly refusals; see [the benchmarks](../docs/benchmarks.md). |
| Caching peer exchanges and batching for 500 µs instead of 100, at 2 queries/s | No gain shown: median 2.8 s against 2.6 s, over 31 queries each. |

Two guesses were wrong. The machines' clocks were expected to agree within tens of milliseconds; they spread over 138 ms, beyond the
20 ms within which stitching joins two ends with one lookup. And the solver was expected to be the bottleneck; it was 10% to 12% of the
collectors' CPU time, and decoding was 16% to 23%. Extrapolated from one collector's counters, a query made about 4,400 task batches and 700 reads from
peers. That is nearly free on loopback, and slow at 3 ms a round trip.

Real timing also costs accuracy. The profile is simulated, while the live hosts compete with a tunnel for their cores. In an 18-host
rehearsal `root-cause` was 94% to 97% but `exact` only 21%, mostly from exchanges of equal calls without fields (`ReadPoint`, `ReadAxleCount`).
A profile taken from a live test environment was not tried.
