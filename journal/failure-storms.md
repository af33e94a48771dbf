# Failure storms

## Problem

`storm` at 600 hosts, on four collectors of eight cores with 20 failure queries a second, had a median of 3 s, and half of the queries were refused.
The cluster used 25 cores, against 13 for `full`. Tuned on signalling `storm`, seed 77, at 60, 180 and 600 hosts. Every figure here is a single run on a shared
machine with a load average of 30 to 50 on 32 cores, so shares are more reliable than times.

## Where the time goes

The guess was that a storm multiplies the work for each failure: search entries and their causes, and the failure index. Entries take 4% to 10% of a
collector's time, and the index does not show. The solver takes half.

A replay of 60 hosts hides the cause, since the hot key's traffic grows with the site: its host has 12 times the mean rate at 600 hosts. Deriving 4 s of those
600 hosts in one process showed:

| host | events in a tile | time to solve a tile of 250 ms |
|---|--:|--:|
| the hottest | 10,700 | 400 to 830 ms; 5 s at the start of the capture |
| the next two | 4,300 and 5,400 | 150 to 440 ms |
| the median | 800 | 3 ms |

Equal requests for one key compete for the same messages, so an event costs about ten times as much there. A pass solved one tile after another, so it could
never keep up on these hosts, whatever the number of cores. It skipped, and queries solved the tiles again. A query with no record at all costs 8 s of CPU time.

## Changes

None changes an answer: 100 queries gave the same bytes from the records as the earlier build gave without any.

| change | gain |
|---|---|
| After a tile that took 125 ms, the due tiles of that host are solved concurrently | Not measured alone. At 180 hosts it did a quarter of the solving. |
| The search for a reply caches the decoded outline of a tile. The search for a blocker ends at a later call that refutes every queue | Together: a query from records with an empty cache, 249 to 145 ms of CPU time, and its 90th percentile 314 to 92 ms. The two samples of 100 queries differ. Outlines had been 14% of the time and blockers 33%, with an overlap. |
| The balancer moves a hot host only if no other can move | Load counts packets, so each owner of such a host seemed slow and passed it on. In the model of `TestOwnerOfAnExpensiveHostKeepsItAndShedsOthers` it moved in every round, and left an imbalance of 1.43; now it stays, within 1.12. |
| No concurrent tiles while a quarter of the passes are behind | Not measured alone. In a starved run without it, the passes kept 28% of the decisions for three quarters of the usual solving time. |
| The decisions of a host wait while they are over two tiles ahead of its deltas | No gain was measured. A starved run skipped deltas while it still solved, and decisions skip to the present 4 s before deltas do. In the only comparison both builds got two cores of the seven that they need, and stored almost nothing. |
| A pass abandons a started slot at twice its maximum lag | Not measured. In the run below, decisions were 20 to 26 s behind, on inputs that had left the memory. |

With the first two rows, 180 hosts on three collectors with `GOMAXPROCS=4` and 6 queries a second had a median of 56 ms and a p99 of 259 ms, without a refusal, on 7.4 cores.
The earlier build was not run there. One of 46 answers of that run differed from the answer from capture files. It was not kept, and its cause is unknown.
The 162 answers of four later runs were identical, and so were 200 of two runs of `ee04fbd` at 90 hosts (seeds 77 and 78).

That result did not repeat. With all rows and a load average of 20 to 40, the same run refused 162 of 195 queries. With only the first two it then refused 8 of the first 11. So
that size is at the limit too, and the later rows do not prevent a collapse. At 60 hosts and 16 queries a second, the last build had a median of 52 ms and a p99 of 289 ms.

## The real cluster still collapses

With the first three rows, the four real collectors refused 417 of 491 queries (seed 9703), on 24 cores. Before the queries they had stored 151,000 deltas and 123,000
decisions, and one collector had skipped more than half of all skipped tiles. In 15 s with queries, of 364 s of CPU time, solving took 95 s, parsing for the exchanges of peers 46 s and garbage
collection 40 s. Concurrent tiles took under 10 s. The stages no longer fit into the default cache once the passes are seconds behind, so lag raises the cost of each tile.
The estimate for a storm without skipped tiles is 30 cores, which four such collectors do not have beside their uploads.

## Dropped

| attempt | result |
|---|---|
| Cap the budget of widening at 1M states; or at 0.5M, and that of a round at 0.7M | 6% and 13% less solving, with `stated-cause` at 96.3% and 96.4% against 96.3%. But the caps bind only at the start of the capture: other hot tiles use a tenth to a half of their budget. |
| Chain the buckets of the lattice's hash list | Its scans are 4% of the solver with that first tile, and under 2% without. Not measured after the change. |
| Skip search entries while the passes are behind | Not built. It saves 5%, and a storm is when the search is needed. |

## Left

The solver's profile on hot tiles is flat: lattices take a third, prices and exchanges a third, and widening and extraction the rest. A storm needs about twice the cores of `full`.
With fewer, decisions are skipped, and at 20 queries a second solving on demand costs about what the pass would have. A cluster that gets two thirds of the
processor time that it needs still collapses: two such runs, at a load average of 55 to 90, refused 118 and 191 of 195 queries.
