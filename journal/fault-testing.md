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
  and the addresses moved from loopback to the links. That did not help; the second reader found the cause.

## After the fixes

517 of the same 518 schedules passed, and on 21 machines no query hung and no message was in two traces. Nothing was fixed for
the duplicate that appeared when five collectors died mid-query, so it may recur. Two failures of availability remained: refusals while a
clock was 2 s ahead, and a refusal a second after an overload.

# The second reading

Another model, which had written neither the product nor the harness, reviewed the corrections above and extended the harness.

## Verdicts

| correction | verdict |
|---|---|
| Acknowledged data named as missing was moved from `wrong-missing` to `availability`, which `tests/faults` did not enforce. | Too weak: that also let HTTP 500 pass the test. It is `wrong-missing` again, and the test enforces every rule. It passed at a load average of 140 on 32 cores. |
| A range counts as needed only if the oracle needs it both with and without the named ranges. | Stands. Requiring all that one of the two needs gave a false alarm (seed 1186). The real hole was elsewhere: the traces of a partial answer were never compared during a run, and after it only if its ranges were right. Both are compared now. |
| A wait after a death counts only until the next fault. | Right, but a mere query or publication counted as a fault and switched the rule off. They no longer do. |
| An agent fault ends at the next acknowledgement. | Stands: the 2 s of a takeover are documented. |
| The overload is capped at 2,000 queries a second; the hot host gets extra frames. | Both stand. Three overloads sent under 1,200 queries in all, so the cap does not bind. |

The second reader weakened one rule. With a host 1.9 s ahead, five schedules had an answer whose `not_flushed` range ended a few
tiles before the oracle's. The host had flushed during the query, so its reads saw different coverage; recomputing seed 273 after
each flush gave ends from 1 to 6 tiles later, and none equal. The end of such a range is now unchecked. The lead read that change and
accepted it, and found the replacement of the failover test in `internal/dispatch` (`abb1b24`) as strict as the original.

The agent now ignores a clock step that the collectors contradict, so a packet's time may lie between the host's clock and the
unstepped one. The old rule, which knew only the host's clock, reported 26,318 such packets as both lost and invented.

## Promises that nothing tested

| promise | added |
|---|---|
| A presolved answer has the same bytes. | The faults ended before the run caches held much. With the late fault and the repeated queries, most final runs come from them. |
| A search never counts an absent block as empty. | Searches during and after the run, against an offline search. |
| The catalog survives compaction and a returning collector. | No schedule wrote the 1 MiB that starts a snapshot. With the holds, every log of a sampled schedule had one. |
| Skew up to 2 s is joined, and more is named. | A delayed replay. It is not quite a clock that is ahead, whose segments would arrive early. |
| Collectors can be upgraded one at a time. | `--previous`. |

A mutant that ignores the coverage generation of presolved tiles was not caught, by a late host (2 schedules) or by captures that were
extended at both ends (3 workloads). Runs that lack coverage are never stored, so it rarely changes an answer. It was dropped, and that
check is left to the unit tests.

## Defects found

| seeds | failure | cause |
|---|---|---|
| 61, 64, 85, 103 | One query on unchanging data gave three answers in 12 tries, with confidences of 0.5 or 0.9995. | The missing coverage of a match depended on the probe, and the stitcher skips lookups in the order of arrival. |
| 58, 211 | A query of 10 ms beside a capture gap took 6.5 s or was refused. | Each probe that found nothing ran the skew test, uncached: 1,376 reads, 1,138 of absent ranges. Seed 58 was first blamed on the loaded machine, wrongly. |
| 172, 191, 199, 283 | A `complete` live search listed a finding that later vanished or moved. | It depended on unflushed time after the window, which was clipped away. |
| 215 | A search was `not_indexed` once, with no fault active. | A failed scan was neither logged nor repeated. Why it failed is unknown. |
| 428 | Two queries hung for over 12 s when their collector was paused. | Its kernel answers keep-alives, and the client waited a minute for the header. |
| Upgrade | A released collector answered a search as `complete` that was partial. | A peer message changed its meaning and kept its route. |
| Upgrade | A new collector could not read from released ones, and its search failed. | No fallback to the earlier routes. |

One answer (seed 1186: 2.5 s of skew while five of six collectors died) named a host but not a later range of it. No recomputation
explained that, and the next run of the seed passed.

The schedules that could not start on another kind of machine had unanswered ARP requests: a namespace inherits `arp_ignore=1`, which
also ignores requests for a point-to-point address. The harness now resets it in its own namespaces.

## The final runs

The 21 machines ran on `00bdf18`, with `--host-rate 1270`; a run before it with `--host-rate 200` (4,800 packets/s) also passed.
Seeds 1 to 518, the mutants, the upgrades and the overloads ran on the code of `4bc3032`; 505 of the 518 passed.
Seeds 1001 to 1111 ran on `f169fb8`, which changed the scheduling of presolving and indexing; 109 passed. Seeds 2001 to 2111
ran on `4305850`; 109 passed. Balance was measured on
earlier commits of the same day. No failed schedule was repeated for these counts. [Guarantees](../docs/known-issues.md)
lists the open failures. Eleven of the 17 need the skew that the harness did not inject before.

- The fix for seed 61 was incomplete. `FindRun` drops the probe's final absences and keeps its transient ones, which are permanent
  after a lost spool or a stopped agent. Since `4305850` they are dropped too when no other copy can be nearer. Seeds 85, 145 and 508
  then passed, and so did 24 schedules with a lost spool.
- Seed 2060 failed five times of five: a collector with a full disk falls behind the catalog, and its workers waited for it without a
  limit. With a limit of 250 ms the seed passed three times, with no query above 3.3 s. So did 108 of seeds 3001 to 3111; the other
  three had known failures under skew.
- Seed 286 failed on the idle machine too. Its profile has no peak (repair 12%, skew tests 15%, the rest mostly exchanges and system
  calls): each query repairs some seconds of unflushed tiles of every peer, and those cannot be cached.
- In seed 89 the next leader first acted 4 s after the partition. Neither that delay nor seed 317 was traced further.
- Seeds 329, 483, 1023 and 2086 may be false alarms of the same kind as seed 273. The rule was not weakened again.
- `damaged-runs` is seldom caught, probably because a flipped bit usually fails decompression, which also counts as a miss.

# Fixed watermarks and derived records

A query now fixes every host's watermark at its start, so the end of a `not_flushed` range is checked again. The oracle gets a third view, in which
each host lacks everything from its last such range on.

| seeds | failure | outcome |
|---|---|---|
| 89, 317 | Refusals during an election. | A catalog read now waits up to 6 s for the next leader. Each passed twice. |
| 319, 329, 507, 1023, 2086 | Wrong missing ranges under skew. | Passed. |
| 1, 31, 286, 346, 483, 3054 | Refusals with a host 2.5 s off. | Queries repeated their attempts under skew, and small windows were queued as medium ones. Fixed in the coordinator. |
| 1073 | A `complete`, empty answer just before the traffic of a host 2.5 s off, where the oracle's was partial. | Seen once. The history and the seed pass on later builds. |
| 3014 | A false `not_understood`. | Fixed in the observer. |
| 3053 | A partial answer names one tile after a watermark, and the oracle two. | Not explained; the seed passes on later builds. |
| 3088 | The same. | A false alarm: the host was named only around lost messages, so its watermark preceded its first range. The oracle got that view too. |
| 329, in a later run | The same, for a host that the answer does not name. | A false alarm: an earlier watermark of that host gives exactly the answer's bytes, which now excuses it. No view masks what was acknowledged before the query. |
| 9008 | Partial answers on unchanging data differed by factors of 0.9 in confidence. | A run's missing ranges included those of the first lookup that reached it, and the discount for missing coverage read them. Fixed in the engine; the seed no longer counts as a fresh one. |

Seeds 3001 to 3100 were used while fixing: 96 passed at their first run. Eight upgrades from 90afa06 passed (seeds 11 to 18).

The mutants of the derived records ran on seeds 1 and 2. `damaged-records`, `stale-records` and `unversioned-records` were caught by both,
`other-model-records` and `drop-missing` by one. The same late faults pass without a mutant. `short-missing`, the first mutant for
`wrong-missing`, was caught by seeds 6001 to 6003.

Of the fresh seeds 9001 to 9060, 58 passed on 7878798. Besides 9008, seed 9054 named a range 10 ms short while two collectors were cut off, which is not
explained. Seeds 9101 to 9140 all passed on fdb923b, and so did four rolling upgrades from 90afa06 (9201 to 9204) on e8c4510.

## Detailed rules: schedules, rules and mutants, as of `5f4e611e`

Three to six collectors each get a network namespace and a FUSE disk that knows which writes were synced. Six hosts each
get an interface onto which a simulated capture is replayed for 6 s, and an agent behind a recording proxy. In some schedules
the agents import files instead. Five queries a second go to random collectors, half of them about data that is still being
flushed, and of every ten, one each comes with a search, a timeline and a bundle export. Seeds take three workloads in turn: Zipf-skewed signalling, the same with a hot
host, and a random application with heavy loss.

1. One to three faults hit during the replay, and may overlap. In a quarter of the live schedules one host's packets are 0.3, 1.9
   or 2.5 s late, as if its clock were ahead. In a third of all schedules a user adds 40 large holds a second, so that the catalog
   is compacted. In a sixth of the live ones `mirror-pause` is added: for 0.5 to 4 s no frame reaches the interface of one host, or of all.
2. The agents flush, and the collectors store their derived records.
3. A *late fault* hits while queries continue: `model-publication`, `bit-flips`, `full-disk`, `kill`, `power-loss-all`,
   `restart-all`, `old-disk`, `partition`, or `late-import` of a host that was left out. At most one fault of a schedule destroys data.
   In a third of the schedules `derived-damage` follows: every derived file of every collector is deleted, truncated or corrupted, and the
   collectors restart in turn.
4. Every collector is read back. All get the same queries and search, each gets a timeline and an export, and together they are asked for every message of 2 s. That is
   repeated once presolving has ended. The report counts the tiles that came from stored decisions.
5. `expiry` holds the middle of the captures, restarts the collectors with `--retention 2s`, and cuts the power of one. `epoch-removal` removes
   an import while one collector is cut off. After either, the collectors are queried and read back again.

| rule | violated if |
|---|---|
| `lost-segment` | An acknowledged segment is on no disk at the end, or is not served. Time that a `partly_owned` one shares with another epoch may be served from that one. Or a deletion takes held time or another epoch. |
| `copies-restored` | It has fewer than three copies 30 s after the run. |
| `lost-hold` | A collector does not list an acknowledged hold at the end. |
| `resend` | A spooled or sent segment never gets a final outcome, is rejected without a competing epoch, or no segment covers a time at which the agent ran. |
| `duplicate` | A packet or an instant occurs twice in an epoch, or is served twice. |
| `silent-loss` | The covered ranges of an epoch lack more of the replayed packets than they report as dropped. |
| `trace-invariant` | The scorer finds a violation in an answer, partial ones included. A complete answer must hold every message of the ground truth that its query selects. |
| `wrong-inference` | With imported files, the wrong confident causes, or steps, exceed 10 plus 1% of them. |
| `wrong-timeline`, `wrong-export` | A complete timeline or exported answer, or any after the run, differs from the oracle's; a bundle does not verify. |
| `deleted-data` | Expired or removed time is served, or an answer cites a packet of it. |
| `wrong-answer` | A complete answer differs from the oracle's in any byte. So does any answer after the run, or a partial one during it that names the oracle's ranges. |
| `wrong-search` | A complete search, or any after the run, differs from an offline search in its findings or status. |
| `stale-model` | An answer uses a model that had been replaced before the query began, or that applies only to later time. |
| `wrong-missing` | A partial answer omits a range that it needs and that no agent had sent. Or it names acknowledged data: as `not_captured` or `expired`, as `clock_skew` or `not_understood` without a skew above 2 s (or, for the second, a paused mirror port), or for any reason while at most one other collector is impaired. |
| `availability` | A query ends in an HTTP error. Or, while at most one other collector is impaired, a query or a search gets no response, or is refused without overload. |
| `query-time`, `refusal-time`, `recovery-time` | A query takes over 10 s; a bad request over 2 s; an acknowledgement over 1 s after a death. |
| `balance` | After a minute or more without an impaired collector, one stores over 1.3 times the mean. |
| `bad-input` | A bad request is not refused with a 4xx message or a TLS alert, or its segment is stored. |
| `process`, `incomplete` | A process exits by itself or exceeds 4 GiB; the cluster does not recover within a minute. |

A collector counts as impaired until `/readyz` succeeds, and for 1.5 s after a partition, a pause or a full or slow disk.
A partial answer needs a range if the oracle does, with all that was sent, without the named ranges, and without all time from each
host's first, and last, `not_flushed` range on; while two collectors do not respond, such a range is `unavailable`. It also passes if the oracle gives exactly its bytes with an earlier watermark of one host, with all that had been sent at one instant of the query,
or, while a collector is impaired, with the ranges that it names as `unavailable`.
The `detail` of a `not_flushed` range is not compared, since it depends on the time of the query.

`--mutant NAME` builds `kilntrace` with a deliberate defect through `go build -overlay`; the product has no such switch.

| mutant | defect | fault | caught by |
|---|---|---|---|
| `one-copy` | Acknowledges after one copy. | `isolated-disk-loss` | `lost-segment` |
| `skip-fsync` | Omits the fsync of segments. | `power-loss-all` | `lost-segment` |
| `drop-missing` | Omits the last missing range of a read. | `outage` | `wrong-answer` |
| `short-missing` | Names only the first 250 ms of a range that is not flushed. | `agent-pause` | `wrong-missing` |
| `map-order` | Lists traces in the order of a map. | `none` | `wrong-answer` |
| `forget-spool` | Ignores the spool after a restart. | `agent-kill` | `resend` |
| `forget-awaited` | Names none of the coverage that a diagnosis awaits. | `mirror-pause` | `wrong-answer`, `wrong-missing` |
| `other-model-records` | Looks decisions up without the model version. | late `model-publication` | `wrong-answer` |
| `stale-records` | Uses a record although a range that it lacked has arrived. | `outage` | `wrong-answer` |
| `unversioned-records` | Uses a record although its time has a new owner. | late `late-import` | `wrong-answer` |
| `damaged-records` | Ignores the checksums of records. | late `derived-damage` | `wrong-answer` |
