# A slow or paused collector

## Problem

A load balancer sends a slow collector its full share of queries, and that collector also owns its full share of hosts and is first in rank for a
share of all reads. The product's client waited 9.8 s for a collector that paused during a query.

## Queries

| Option | Verdict |
|---|---|
| The client hedges after a delay | Browsers, `curl` and load balancers get nothing, and a client cannot tell a large query from a slow collector. |
| Redirect | Needs a client that can reach and trust every collector. |
| Gossip latencies in heartbeats, and route by them | Stale by 200 ms, and does nothing for a single stall. |
| The collector offers the query to a peer, which may decline | Chosen. The receiver knows its own load exactly, so a slow cluster needs no budget for hedges. The answer is relayed without being parsed. |

On four real collectors, a third of the CPU on one gave a p99 of 148 ms, but a disk of 100 IOPS gave 1.7 to 2.9 s. The likely cause: peers with a median over 40 ms
declined the single offer at 80 ms. Offers now repeat with the time that has passed.

Under a flood, asking a peer before each refusal raised the refusal's median from 2 to 9 ms. A decline now suspends forwarding for 30 ms.

The client only has to detect a collector that does nothing, which it does with `/readyz`. The first request stays open, so a false alarm costs a duplicate and no time.

## Reads

A read was hedged after 30 ms, again and again, and a trace has about ten reads in sequence. The second holder now goes first while the first one's peak latency is an
outlier. Tasks for an owner keep their order: their fallback is to parse the peer's packets locally, which under a general overload would add to it.

## Owners

The balancer only made moves that gained 1% of an owner's load, which few of 600 hosts do. The threshold is now 0.1%. It also divides each load by the collector's speed,
measured as owned packets for each second that the passes hold its cores. That is wall time, so it includes stolen time and follows unequal core counts.

A tolerance of 1.25 was too wide: among eight real collectors, a saturated one skipped tiles and kept its hosts, since its time cannot exceed 100%. It is now 1.1, and
saturation counts as a fifth more.

Shedding hosts only while a collector's passes lag was considered. It has no signal for giving them back, and so must oscillate.

One local run, four collectors, 120 hosts (seed 77), one collector sharing one core with a busy loop: no query failed, up to 2.6 of its 3 queries a second were
forwarded, and it went from 33 to 26 hosts in 45 s. The machine's load average was 42, so the waits say nothing.
