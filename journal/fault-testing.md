# Checking the promises under faults

The harness was written by a model that wrote none of the product. It had to make unmodified processes lose power, disks
and links on one machine, cheaply enough for hundreds of schedules, and to judge the result without trusting the cluster.

## Choices

| question | chosen | considered, not built |
|---|---|---|
| Power loss | A FUSE file system with an undo log. It also gives full, slow, old and damaged disks. | `kill -9` keeps the page cache, so it cannot catch a missing fsync. ext4 on a loop device is more real, but needs true root, and a frozen one outlives a killed harness. |
| Partitions | A namespace per collector, and blackhole rules in a router. | A TCP proxy on loopback cannot tell which collector is calling, and hides retransmission backoff. |
| What was acknowledged | A proxy that owns the collectors' addresses inside the agent's namespace. | The agent's log or metrics would take the word of the code under test. |
| Traffic | Simulated captures replayed onto a tap, with the time of each write. | The live application costs a process per host. |

A schedule cost 9 CPU seconds with queries stubbed out, over half of it in the kernel, and 33 with the first query engine.
A profile of the harness's own process showed 1.6 s, mostly the replay and FUSE.

## What it found

The durable tier lost no acknowledged segment in any run. The failures were in repair, in the agent's drop accounting and in queries
about data that was still arriving.

| run | failure | cause |
|---|---|---|
| 210 schedules before queries existed | One packet in 5 million was absent from a covered segment that reported no drop. | The agent assumed that the kernel drops only when the ring is full, and counted the drop in a later range: 2,846 reported where 2,845 were lost. |
| First 35 with queries | A collector panicked. | One query used two versions of a tile, from before and after a flush. |
| The same | HTTP 500 for queries in progress at SIGTERM. | Requests were cancelled before their connections were closed. |
| 74 schedules | While a host had not flushed, small queries took 4 to 9 s or were refused. One schedule cost 225 CPU seconds. | Each query read and solved the incomplete tiles again, asking every collector. Tasks were only 32% of the profile. |
| The same | HTTP 500, `cause is not a failure`, once, beside an agent restart. | The end of a propagation chain was taken as the cause unchecked. |
| 12 collectors and 60 agents, short of CPU, no fault | Congestion collapse: 2,179 open descriptors on one collector, answers after 20 s, segments with 12 copies and no acknowledgement. | Each concurrent or cancelled HTTP/1.1 request cost a TLS handshake, and hedges multiplied them. See [overload.md](overload.md). |
| 21 machines | 13 queries hung past 12 s when their collector lost power. | No reset arrives, and the client had the default keep-alive of 15 s. A killed process cannot show this, since its kernel closes the connection. |
| The same, clock 2 s ahead | A partial answer held one message in two traces. | The two ids lay 2 s apart, so the trace was probably reached once from each tap's copy. |
| 518 schedules | Two schedules ended with two copies of some segments, and repair idle. | A peer went down during a repair pass and returned within the grace period, so nothing triggered a retry. |
| The same | One partial answer of 8,278 omitted an unsent range next to one that it named. | Not confirmed. The named range arrived during the query, and its workers probably saw different coverage. |
| 370 more | In four, acknowledged imports were still reported as `not_captured`. | A worker cached another worker's older result under its own, newer coverage generation. A query now has one generation. |
| The same | A partial answer held a message in two traces, when five of six collectors died during the query. | Not confirmed. |
| The same | Two schedules had queries refused at 9 s. | Both ran while other jobs raised the load average to 140 on 32 cores. |

The list of faults grew during these runs, so the table names no seeds.

Every mutant was caught on its first seed. `one-copy` and `forget-spool` passed the third of three seeds, whose agents import
files: an import has no spool, and uploads for a moment only. On 21 machines `skip-fsync` lost 694 of 1,087 acknowledged
segments in one real power loss.

## Where the harness was wrong

No limit was changed.

- An agent fault ended when the agent sent again. A takeover then waits 2 s by design, and the checker blamed that wait
  (1.4 s) on a collector that died just after. The fault now ends at the agent's next acknowledgement.
- For the same reason, a wait that ran on into the loss of a majority was blamed on the single death before it. A wait now
  counts only until the next fault starts.
- A partial answer was recomputed without every range that it named. Such a range can arrive during the query, after which
  the collector rightly searches less far than the oracle. A range now counts as needed only if the oracle needs it both with
  and without the named ranges. This is slightly weaker; the first form was unsound.
- Against a stub that failed at once, the measured capacity was so high that the overload sent some 90,000 queries. The rate
  is now capped at 2,000 a second.
- The `hot20` scenario raises the peers of the hot host too, which left it at about 5 times the real mean of 60 hosts. The
  balance run adds frames to one host instead.
- On another kind of virtual machine no schedule started: collectors got `no route to host`. The guess was its `arp_ignore=1`,
  and the addresses moved from loopback to the links. That did not help, and the cause is unknown.

## After the fixes

517 of the same 518 schedules passed, and on 21 machines no query hung and no message was in two traces. Nothing was fixed for
the duplicate that appeared when five collectors died mid-query, so it may recur. [Guarantees](../docs/guarantees.md#measured)
has the figures and the two remaining failures.

Acknowledged data that an answer reports as `unavailable` or `not_flushed` was moved under the rule `availability`. `kilnsim faults`
enforces that rule, but the subset in `tests/faults` does not. No second reader has checked this or the other corrections to the harness.
