# Query execution

All figures come from a shared 32-core AMD EPYC virtual machine with a load average between 10 and 90. Unless stated, each is one
run, so processor time and bytes mean more than wall time.

## Where a cold query's time goes

A failure over 41 of 600 hosts solved 43 tiles. For those it computed 214 observations, decoded 327 tiles and parsed 1,088 tiles of
118 hosts, because each stage reads its neighbours in time and loss repair reads the peers. The solver was a third of the profile.
It does set the critical path: a tile took 11 ms at the median and 180 ms at the 99th percentile, and the hops of a trace are sequential.

| Change | Before | After |
|---|---|---|
| Screen a tile by the host's own tap before observing it; mean of 10 cold queries, 600 hosts | 1.40 GB allocated | 0.79 GB |
| Compute a host's neighbouring tiles in parallel; cold median of `kilnsim bench` | 598 ms | 585 ms, within the noise |
| At most two tiles in progress per core and query, solving inside the scan, and a separate cache for solutions; two windows, 600 hosts | 467 s of processor time, 9.6 GB | 151 s and 168 s, 2.9 GB |

We expected much of the second row, and it gave nothing measurable. The three changes of the last row were not measured apart, and
its "before" also lacks the heap tuning below. Offline batches at 600 hosts still exceed the cache: an earlier build took 368 s
for 200 failures with 1 GiB, and 141 s with 8 GB.

We rejected skipping the hosts on which the model expects no match, since a stale model would then hide messages.

## Heap

Nearly half of a cold query was page faults. One query at 60 hosts, eight threads, three alternating runs, in seconds:

| Setting | Wall | User | System |
|---|---|---|---|
| Go's defaults | 1.11, 1.18, 1.10 | 2.8, 3.3, 2.9 | 2.0, 2.2, 2.1 |
| Heap goal of four times the live size, within a budget | 0.87, 0.91, 0.89 | 2.2, 2.2, 2.2 | 1.1, 1.3, 1.3 |
| Huge pages | 1.16, 0.70, 0.62 | 2.7, 2.7, 2.3 | 2.7, 0.3, 0.3 |
| Both | 0.77, 0.56, 0.56 | 2.0, 1.9, 2.0 | 1.2, 0.2, 0.2 |

The first version asked for huge pages after the collector had started, and one collector reached 2.6 GB. The runtime clears a whole
allocation that starts in used pages, so the request now comes first, with garbage collection paused.

## When and where to solve

`kilnsim demo --hosts 24 --host-rate 1000 --query-rate 4 --load 15s`, three collectors of four threads, 62 failure queries:

| Design | p50 | p99 | Collectors' processor time |
|---|---|---|---|
| On demand, at the data (default) | 58 ms | 272 ms | 35 s |
| `--presolve failures` | 36 ms | 148 ms | 40 s |
| `--presolve all` | 19 ms | 60 ms | 47 s |
| `--compute-locally` | 126 ms | 662 ms | 35 s |

Presolving wins while cores are spare and the tiles are still cached. With 60 hosts at 2,500 messages a second on the same twelve
threads, which is an overload, it raised processor time from 202 s to 305 s and refusals from 2 to 32 of 45. It also costs the same
when nobody asks, and does nothing for old data. So it was off by default, until [presolve.md](presolve.md).

## Coverage that arrives during a query

Fault schedules found these defects.

- A query that had seen a tile as unflushed took a later stage of the flushed tile from the cache, and the collector crashed. Each
  result now records the tiles from which it derives, and a query's snapshot rejects those that disagree with what it has used.
- Results that lacked coverage lived for one batch of tasks, so each hop solved them again, and queries computed them one after
  another. The snapshot now spans the query, and they run in parallel. A schedule with a lost spool went from 225 s of processor
  time and refusals at 9 s to 57 s and a longest query of 4.9 s.
- A search for a reply could join later queries' waits for a flush, tile after tile. A query now computes a recent tile itself
  once it may no longer wait.

Each query still solves the tiles near an unflushed host for itself: one such query took 7.2 s on the loaded machine. Sharing those
results among the queries that started before their reads would be correct, and is not built.

## Overload at 600 hosts

On 12 collectors of 8 cores at 1.5 million messages a second, a build without the bound on tiles in progress refused 97% of 20
queries a second at the timeout. Admission counted scanned tiles, which say little about the work of a trace, and let 64 queries
run on each collector. It now drops to four once a query has computed for 2 s. The gain of that rule was not measured apart.

## Excluding a tile by its tap

Without records, a query of all hosts observed one tile of each, which parses about five. The screen of `90afa06` had been dropped because only an observation
says whether a tile is understood, and files and cluster must agree on that.

Now both apply one rule: an *ordinary* tile without a match adds no missing range. Ordinary means whole binary messages, and no diagnosis from the
host's own tile or from the audit of the same tile of its peers. Files test that first. A cluster tests it only before it would name a range. The rule gives up
one diagnosis for hosts without a match: a kind of traffic that only a loss burst reveals as absent.

| One cold query without `--host`, 600 hosts, seed 77, CPU s | `90afa06` | Before | After |
|---|--:|--:|--:|
| In a process that has indexed the files, 11 queries | | 1.8 to 2.4 | 0.6 to 1.0 |
| Whole process, user time, by type | 1.6 to 1.9 | 3.1 to 3.2 | 1.7 to 1.9 |
| Whole process, user time, by component | 0.5 to 1.0 | 2.9 to 3.2 | 1.6 to 1.8 |

A file of 200 failure queries in 3.5 s observes most tiles anyway, and became dearer: 23 to 26 s of user time.
`90afa06` opened only the files of the component and its peers. Indexing all 1.8 GB is half of what remains. A query with `--failures` alone, and
HTTP, RaSTA or service addresses, still observe every tile. The first version took a connection error to have the time of its RST; it follows its call by 1 ns.
