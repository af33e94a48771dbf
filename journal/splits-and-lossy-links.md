# Splits, lossy links and the back-off of agents

All figures are from `tests/simulation` and the collector's tests, in virtual time: six collectors, six hosts, 2.5 queries a second. Their seeds are the names of the tests.

## A split in two halves

With two collectors silent, the poll of the watermarks returned no ranges, so each query found every missing tile by a read, and began again for each.
The poll now returns the time above the watermarks of the responders as `unavailable`, and a session masks it like unflushed time.

| 20 s split, majority side | refused, of 50 | median latency | peer reads |
|---|--:|--:|--:|
| Before | 38 | 4 s | 10,344 |
| Ranges fixed by the poll | 0 | 3 ms | 138 to 2,469 |

One run still had a query of 1.4 s, which waited for an agent that tried the other side again every 2 s. Doubling that interval only made it rarer; an agent now probes a suspect in the background first.

If only the collectors are split, each agent alternates between the sides, and half of the time below each watermark is a hole. Over 15 s that still took 42,450 peer reads, a median of 1.0 s and up to 5 s.
Three changes, measured together, gave 10,263 reads, 15 ms and up to 0.6 s: a collector keeps a hole for a second; reads do not wait for collectors that have timed out while several are down; and a query
awaits an unavailable range only while uploads arrive every 0.5 s.

## A link that loses packets

| Change | large packets lost | 20% lost |
|---|---|---|
| Before: median and maximum latency from 3 s on | 1.0 s, 8.2 s | 0.38 s, 4.7 s |
| One heartbeat in five has 9 KB | 1 ms, 5.4 s | - |
| Peers report retransmitted heartbeats | - | 6 ms, 47 ms |
| Connections are replaced when a peer returns | 1 ms, 8 ms | - |

The 5.4 s came after the fault: the responses of the collector's old connections were in TCP's backoff, and only the sender of a call has a user timeout.

| Rule for 20% loss, 40 trials | avoided within 3 s, of 3 collectors | of 6 | seconds of 3,000 with one avoided at 1% loss on all links |
|---|--:|--:|--:|
| A majority of the peers each see two retransmissions | 25 | 35 | 11 |
| The sum of their scores exceeds a limit (chosen) | 25 | 37 | 8 |

The medians are 2.4 s and 1.8 s, and the maxima 5.8 s and 4.2 s. Five heartbeats a second on two links carry too little evidence for 3 s. Only one collector is ever avoided, and a collector that sees several
lossy links reports none, so overload cannot make all suspect. Reading the kernel's retransmission counters was not tried: it would be faster under load, but is specific to Linux.

## Back-off

An agent made 10 attempts a second during an outage, and its backlog 2 more. Both delays now double, with jitter, to 1 s and 2 s: under 2.5 attempts a second. A longer limit would make a running agent count as stopped.

## Real processes

`half-partition` still had refusals after 9 s when the simulation passed. A dial reports its timeout as one of three errors, and only one marked the peer as timed out, so each hole waited 0.4 s for it.
The in-memory network had returned another at first, and I had changed it to fit the product. With all three counted, the slowest answer of the majority took 2.3 s (seeds 401 and 402), within the wait for agents.

The checker reported `wrong-missing` four times (`zone-partition` 401; 1006, 1032 and 1045 of seeds 1000 to 1051). It knew only `not_flushed` as the mark of a watermark, and varied the watermark of only one host.
The last three answers equal the oracle's byte for byte with the segments that had been sent at one instant of the query. The mutants `short-missing` and `drop-missing` are still caught.

`packet-loss` drops whole intervals of 10 ms on all links, since the kernel had no netem. The collector was avoided only after about 7 s (seed 402, one run), which misses the target of 3 s. A probable cause is that all
heartbeat streams tick together, so five links give the evidence of one. `small-mtu` marked its peers down within 2 s.

## Probes, and one table of peer health

`TestCollectorThatDropsPacketsIsAvoided` had been loosened from 3 s to 5 s, and then allowed to fail. It has 3 s again.

Heartbeats were too little evidence, so a retransmitted one now starts probes on a connection of their own, 20 ms apart. Heartbeats and probes feed one CUSUM score for each link.

| Time until the collector is avoided at 20% loss | 3 collectors | 6 collectors |
|---|---|---|
| Heartbeats only (40 trials, above) | 25 within 3 s, at most 5.8 s | 37 within 3 s, at most 4.2 s |
| Probes while the score is above 0; two links must each exceed two losses (9 trials) | 7 within 3 s, at most 4.6 s | all, at most 2.0 s |
| Probes continue after the score's return to 0; two reports are added (36 trials, `-virtual-seed` 0 to 3; chosen) | 34 within 3 s, at most 3.6 s | all, at most 2.8 s |

At 1% loss on every link, no collector was avoided in 2,400 s (8 of 3,000 s before). The kernel's retransmission counters were rejected without a trial: an idle link sends too few segments, and the in-memory network would have to imitate them.
A probe cannot tell a retransmission from a peer that takes over 150 ms to schedule it, so probes start only after a heartbeat's transit time has risen, which a slow sender does not cause.

Package `health` holds these scores, and replaces the peak latencies of `hedge`, the stalled owners of `dispatch` and the two failure tables of repair, with one exclusion rule. Repair now leaves out a collector after three
quick failures, where it took 3 s. `ingest/speed.go` stays: it measures the capacity for owners' passes, and no call.

The limit of 1 s delayed the first live segment after an outage by up to 1.09 s, and `TestLiveSegmentsPrecedeBacklogWithinRateLimit` (750 ms) failed in 32 of 300 runs. The limit is now 560 ms, with a quarter of jitter. That alone still gave 0.82 s, since the last 2 s of segments went first, so a retry now sends only the newest.
The attempts stay as few, because the backlog no longer probes beside a failing live upload.

On real processes, with nftables dropping a random fifth of the packets of all connections to one idle collector, eight trials each took 0.9 to 2.0 s with 6 collectors, and 1.5 to 2.4 s with 3. Loss in bursts was not timed.
In the simulation (`-virtual-seed` 30000 to 30007), every query from 3 s after the fault was complete within 50 ms.

## A confirmation that waited for the avoided collector

`TestCollectorThatDropsPacketsIsAvoided` still failed in 5 of 128 runs, with one query of 0.3 to 0.7 s. The first guess, that the verdict lapses while the collector is down, was wrong.
A goroutine dump showed a pass confirming a segment, apparently one whose second copy was on that collector. Its first round awaited every response before the second would copy the segment. The first round now leaves suspects out, and 56 of 56 runs passed.
