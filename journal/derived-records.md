# Durable deltas and decisions

## Problem

At `90afa06` a failure was fast only while its runs were in the run cache, which held under two hours and was lost at a restart
([presolve.md](presolve.md)). Any older failure parsed 957 tiles to use 51. One dead agent stopped the presolving of all its peers, since no result
that lacked a `not_flushed` range was kept. Validity was decided in four places, each a little differently.

Local figures are single runs on a 32-core virtual machine that eight other jobs kept at a load average of 15 to 55, so counts mean more than
times. Tuned on `kilnsim simulate` seeds 11 (60 hosts), 21 (120), 22 (60) and 77 (600) of the signalling application.

## Where a query runs

| Option | Outcome |
|---|---|
| Send each lookup to the host's owner, which returns the run (`90afa06`) | Replaced in `c4ae0ff`. Every collector needed its own snapshot of the coverage, runs needed a codec that each new field broke, and a window made 23,000 calls. |
| Fetch the packets to the collector that takes the query (`--compute-locally` of `90afa06`) | Lost then, because a query read 15 MB. With records it reads 60 tiles, all local on three collectors. |
| The same, but ask the owner for a record that is absent | Chosen. A record is about 1 KB a tile, and is the only remote result besides a peer's packets. Cold queries still use the cores of all owners. |

The price is that one collector decodes all 1,400 tiles of a window. Spreading its lookups over three would shorten it by about 40%
(estimated from the profile, in which they are 70%), at the cost of the second protocol. [spread-queries.md](spread-queries.md) has since built that.

## One rule of validity

Every result, in memory, on disk or from a peer, carries its *inputs*: for each host the first and last tile that it read, a hash of the
catalog's state of those spans, and the transient gaps in them. It is valid if the hash is equal and the reader's view has exactly those gaps.

| Option | Outcome |
|---|---|
| A global generation | Every registration of an agent, and every expiry, would discard all 72 hours. Kept only as a shortcut that skips the hash. |
| The missing ranges alone | Cannot reject a result that has *more* data than the query's view, so partial answers would depend on other queries. |
| One horizon for all hosts instead of spans | A host with a slow clock or a backlog would invalidate everyone's recent records. |
| Spans for each host | Chosen: about 3 bytes for each of some 25 hosts a record. |

Because remote results validate themselves, a worker no longer waits for the caller's catalog. A query masks everything above the watermarks that it
read at its start. A read of a range that is worth waiting for ends the attempt instead of blocking, so no task sleeps while others wait for its
result, and complete tiles stay cached for the next attempt. The passes use the same signal to park until the watermark moves.

## Records

One record holds one column of a host's 2 s slot. One a tile would have cost eight times the store's 120 bytes of overhead, and 160 reads instead of 20 for an
unanswered call. We expected to need zstd on the deltas, and did not: 1.29 bytes a message and copy at 120 hosts, and 0.91 to 1.12 at 600, with the search
entries.

| 600 hosts, in one process, empty cache | tiles read | CPU ms |
|---|--:|--:|
| Failure without records (the study's figure) | 957 | 510 |
| Deltas only, as under a new model | 107 | 252 |
| Deltas and decisions | 60 | 101 |
| Window of 2,000 messages, deltas and decisions | 1,398 | 2,508 |

These are `BenchmarkStoredQuery` at `d184d5c`, on the loaded machine; the first row is from a quiet one. Decoding the tiles was 63% of the third row. On three local
collectors after a restart, 200 failure queries took 15 ms at the median, 57 ms at most, and 58 CPU ms each.

## Memory

| Change, 120 hosts live | Results computed a second | Allocation |
|---|--:|--:|
| Cache of 1 GiB | 4,900 | 500 MB/s |
| Cache scaled to what 600 hosts would leave, 205 MiB | 10,500 | 880 MB/s |

So the default became 1.5 GiB. A full cache is not free either: marking it and the write barriers were 12% of a collector at 600 hosts. Nearly all reads of a stage come
within 1.5 s of its tile, the search index reads at 3 s, and late replies reach back 3.5 s. Dropping a tile after 3.5 s *without use* kept it for 7.5 s, because the index
renewed it. It is now dropped 3.75 s after its computation.

## An absent host

Records that lack a silent agent's range stay valid, so it costs no speed (`TestRecordsFollowTheCoverage` solves no tile). The share of partial answers missed its
target of one half. With 6 of 600 hosts silent, in two draws:

| 200 failure queries | |
|---|--:|
| A silent host is in the trace | 34% and 48% |
| Partial among the queries with `--host` | 70% and 76% |
| Partial without `--host`, when every host counted | 100% |

A query by component now counts only the hosts that can run it or its peers. A query by type alone stays partial, since the silent tap may hold a match.

Ignoring a silent peer's range outside the time of the run itself lowered the partial share of 100 queries by trace id from 77% to 65%, and none of 74 answers that became
complete differed from the one with all hosts. We took it only for time that was never captured, which only an import can change. For a silent agent we did not: a message that only the silent peer saw can change the assignment and the calibration of the whole tile, so
a complete answer could change when the agent returns.

## Queries on files

Files have no records, so they show the cost of the new engine alone. These are the queries of `docs/benchmarks.md` on capture files, at 600 hosts
(seed 9401, medians of three runs that alternate between the builds, load average 50 to 61).

| | `90afa06` | `1d1f5b9` |
|---|--:|--:|
| One failure, with `--host` | 0.37 s, 1.6 CPU s | 0.38 s, 0.9 CPU s |
| 200 failures | 4.6 s, 33 CPU s | 4.3 s, 29 CPU s |
| Two windows | 4.1 s, 29 CPU s | 2.2 s, 15 CPU s |

One query without `--host` became slower, from 0.2 s to between 0.5 and 0.7 s on a tuning seed, because every host's tile is now observed before it is screened. See [query-execution.md](query-execution.md#excluding-a-tile-by-its-tap).

## Waits

| Observation | Outcome |
|---|---|
| Confirming the catalog before the first attempt took 14.6 of 54 ms on separate machines. | The two now overlap, and the answer waits for both. |
| Under 2 s of clock skew, the search for an offset reads peers' exchanges in sequence. | Reading ahead left the number of round trips unchanged (159 and 161). Dropped. |
| A hole that was found during a computation made the result depend on the cache (fault seed 5014). | The computation is repeated if a new hole is inside its spans. |
| A tile that expired during a computation of the backfill made two of its inputs disagree, and it panicked (7 times on one collector in 3 minutes). | A computation that fails while the coverage generation changes is repeated. |
| After a cold restart of three 8-core collectors under queries, two skipped a third to a half of their live decisions for 3 minutes. | Open. The backfill held under 0.1 core there. Ingest already took 4.8 to 5.0 cores, and deltas and exchanges cost 0.5 to 0.7 more than before the restart. Parsing tiles again to serve exchanges grew from 0.01 to 0.27 cores on one. Either the lifetime or the nearly full cache (1.2 to 1.35 GiB) had dropped them. |

## Detailed rules: records and passes, as of `5f4e611e`

| Record | Holds |
|---|---|
| Delta | What the tile's own segment lacks to be its observation, with a checksum of the result, and summaries by which selections and searches skip the tile. It stays valid for a new model with the same protocols, deployment, `--max-activation` and required messages. |
| Decisions | Which run sent each message, and by which hidden path, for one model version. |
| Backlog | Only where a blocked flow resumes: which write became which transmitted message. |
| Search entry | The findings. 4.5 s after the end of a 10 s block, one collector joins the entries of all hosts. |
| Lock index | The locks that the slot acquires or releases, whether every tap missed a request that may use one, and which components send or have moved. |
| Failure index | One for all hosts: the failures and unanswered calls, so that a query for failures reads no other host's deltas. |

| Work | Done by |
|---|---|
| Live pass | The host's owner, in time order, and on several cores for a slow host. It waits for agents that are up to 5 s behind, and skips ahead over a backlog or if it is 5 s behind, about what the cache holds. Decisions wait for the host's deltas, and skip with them. If a tile takes over 125 ms, up to 8 tiles of that host are derived concurrently. |
| Backfill | A holder of the segments, for any retained time without a valid record. That includes imports and hosts whose clocks are over a minute off. |
| Query | The collector that takes it. It reads each tile's segment and records, asks the owner for an absent record, joins the runs, and checks the answer; a violation ends the query with an error. A large query of up to 20,000 messages sends its scans and lookups to the holders. |

All bulk work runs in short tasks, about one for each core; heartbeats and uploads are not tasks. The order is reads for peers, small queries, large
queries, live passes, and then backfill and repair. A pass that is 0.75 s late precedes queries once they use over 40% of the cores.
Short of cores, deltas precede decisions, the hosts with the fewest failures skip first, and the backfill pauses.
