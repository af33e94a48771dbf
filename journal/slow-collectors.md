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

## Detailed rules: overload, slow peers and catching up, as of `5f4e611e`

A collector that is short of processor time runs few queries at once, gives each the cheapest form that still states its causes, and refuses the rest early.
It is *saturated* while queries or late passes queue for cores for over 150 ms, or its passes leave work out. Each class of query has its own queue.
The passes then run 1.25 s later, and leave out the search entries and then the decisions of the hosts with the fewest failures. Those are derived later; until then a search is `not_indexed`.

| Class | Query | Running at most: saturated; otherwise |
|---|---|---|
| Small | Scans up to 4,096 tiles, selects up to 100 messages, and takes up to 5,000 steps and about 0.5 s of processor time | 1 a core, or 4; four times that |
| Large | Scans over an eighth of the limit, or selects over 10,000 messages | 1 for 4 cores |
| Medium | Any other, and a small one that lacks many records | 1 for 2 cores; 1 a core while they only wait for disks or peers |

| Under overload a query | When |
|---|---|
| Waits up to 6.5 s for agents, not 2.5 s | The collector is saturated, or the query has spent 0.4 s on data that is still arriving, beside two others. |
| Follows only its causes, as with `--cause-only` | It is small and slow, cores are short, and it would be refused or time out, another was refused or reduced within 5 s, or 2 a core (at least 8) are in progress. The answer is `partial`, with what it left out as `not_searched`. A single user always gets whole traces. |
| Is refused at once | Its queue holds 64 queries, or 1 s of work for over 0.2 s, or as many as may run within 1 s of a refusal. While the small class is full, so are the others. |
| Is refused while it runs | It is large and would not finish in time, or it has outgrown the small class while the medium one is full. |
| Is refused after at most 4 s; after 9 s | It is still waiting; it has not finished. |

At shutdown, queries in progress are refused, and other requests get 0.5 s. A flood of queries delays no heartbeat or upload, and takes at most 40% of the cores from late passes.

| Case | What happens |
|---|---|
| A peer refuses connections, or sends no heartbeat for 0.35 s | Its calls move to the next collector, and new ones avoid it. |
| A peer's link loses large packets, as with a wrong MTU | One heartbeat a second has 9 KB, so the peer counts as down within 2 s, and its `/readyz` fails. |
| A peer's link alone loses a large share of packets | A retransmitted heartbeat starts probes of the link. Once two collectors report it, it gets no tasks, is the last choice for reads and writes, fails `/readyz`, and shows `packet_loss` in `status`. At 20% that takes 1 to 3 s. |
| A peer takes 150 ms for a task or 30 ms for a read, and three times as long as the others | The call also goes to the next collector. An append of 400 ms makes it the last choice for writes. |
| A peer has three more failures than successes in one kind of task or repair request; a slow failure counts once a second | It gets none of that kind for 5 s or more. A task that another has finished first counts as a failure. |
| A peer's catalog is not current, or it cannot connect to most voters | It gets no tasks, searches take no result from it, and others take its hosts. |
| A small query takes 80 ms, or is refused | Its collector offers it to faster peers, and relays the first answer. This applies to a trace id or a filtered window of up to 2 s, in data at least 5 s old. |
| The collector of a command stops responding, or refuses while it is not ready | If `--server` is a comma-separated list, the request also goes to the next one, after about 0.3 s. |

| Work | Pace |
|---|---|
| Backlog of agents, and imports | Beside over 1 MiB/s of live data, 1.25 times that rate, and at least 8 MiB/s. At that rate an outage of 5 minutes is made up in 4; under queries it took 4.5. |
| Derived records of an outage, an import or a new model | Newest first, on at most half of the cores, and only while live solving keeps up. Until then, queries of that time are slower. |
| Repair | From all holders to all collectors, newest first; each at a third of full speed while queries run. After any collector restarts or dies, each checks the copies of 100,000 segments a second. |

A query that needs the steps of unsent answers aborts those that have been sent for over 10 s, the oldest first; their clients get an incomplete body and an error.
A query of at most 5,000 steps is never refused for the steps of others, but above the limit its client has 2 s to read the answer.
