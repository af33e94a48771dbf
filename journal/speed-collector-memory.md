# The memory of a collector, and its garbage collection (19.5)

**Found by** the study of 600 hosts on separate machines, and an independent tester (a model) of imports.

**Problem.** In a storm a collector took 5.0 GiB against a stated heap of 3.25, and spent 14 to 17% of its time on garbage collection: the live heap was about twice the cache, so
the goal was its minimum of 125%. A goal of 175% cut that to 6%, at 6.5 GiB. After an import of three hosts a collector took 3.2 GB, against the 2 GiB of the sizing table.

**Causes.** Every result stayed as long as the latest reader of any, up to 9 s. Without a live pass nothing left the cache before it was full, and the heap's goal is up to four times what is live.

## What is read when

The passes of the storm of seed 4410, the only one that was tuned on, for ten tiles of 600 hosts. The distance is the number of tiles by which the pass is ahead of the result that it reads.

| result | MB | reads at a distance of up to 5 | 6 to 11 | beyond |
|---|--:|--:|--:|--:|
| Messages | 1,190 | 42,900 | 6 | 4 |
| Observations with their own events | 525 | by the solver | | |
| Repairs | 510 | 35,100 | 120 | 10 |
| Packets, which peers read too | 467 | 507,400 | 1,250 | 470 |
| Exchanges | 440 | 337,000 | 260 | 630 |
| Neighbours, pairings, holes, losses | 163 | 49,400 | 0 | 29 |

## Changes

| change | gain by itself |
|---|---|
| The live pass releases its intermediate stages 6 tiles behind its position, and its exchanges 12 | A third of the bytes of a tile, for 0.4% more computed results in `TestPassesReleaseTheResultsBehindThemAndRepeatNone` |
| The backfill releases all its results 24 tiles from its position, beyond 8 MiB a host | Six hosts for 360 s on three collectors of two cores: the cache ends at 230 to 320 MB instead of full, and the peak is 0.9 to 1.2 GiB instead of 1.6 to 1.9 |
| Without a live pass, results leave after 10 s | The cache then ends at 5 MB, and the peak is 0.9 to 1.0 GiB |
| The heap may grow to twice the live heap, by at most half the cache's size beyond its budget | Not measured apart |
| Summaries have their own cache, for 129 s | Not measured here; it shows only in a cluster that is over two minutes old |
| A cache reads the sizes of its lenders without their mutexes | Not resolved |

## At full size

600 hosts on four collectors of six cores, with 20 queries a second, on an idle machine. Other changes to the passes and the solver lie between the rows.

| | largest collector, GiB | garbage collection, of one collector's CPU time |
|---|---|---|
| Storm, with a reserve of two thirds of the cache | 4.95, 4.93 | 6.2% in the second |
| Storm, with half of it | 4.70, 4.56, 4.63, 4.66, 4.65 | 13.2%, 5.1%, 5.6%, 6.5%, 5.2% |
| Healthy, with windows | 3.91 with two thirds, 3.76 with half | 3.5%, 4.1% |

In the run with 13.2%, the deltas fell 34 s behind and nearly every query was refused. Two other runs of that time, one with a larger share of the cores for queries, reached 5.2 and 6.1 GiB.
So **5 GiB is no bound**: the goal is never below 125% of the live heap, and nothing limits the memory of the solves in progress. Those runs have no heap profile.

**Cost.** The heap may now reach 4 GiB by default, where 3.25 was stated. In the scenario `link-interruption`, a tile makes 11 remote exchanges instead of 9, since its searches reach behind the released ones.

## Wrong guesses

- That the releases would shrink the cache of a large site. It stays full, also when healthy, and covers more time instead. The live heap is 2.3 GB: 1.6 of cache, and 0.65 of the solver's scratch memory and tile indexes.
- That the backfill may release every distant result. The searches of quiet hosts read the same old tiles for each new one, up to 19 times. A result that is computed far from the position now stays.
- That lookups are worth a new cache. The map takes 2% of a healthy collector, and the versions of the inputs 1.6%. Computing those lazily needs the catalog of an earlier generation, and was not built.

## The reserve was removed

The further room for a large heap (`0c9425c8`, halved in `2a71708d`) halved garbage collection in a storm, but did not bring that storm within 24 cores, and it weakened the promise of a heap of 3.25 GiB.
With it, `connectors-large-upload-exhausts-collector-memory` peaked at 4,222 and 4,257 MiB against 3,667 and 3,800 for `7b392ee0`, and once at 5,171, which fails that case. A storm reached 5.2 GiB on separate machines, and 6.1 GiB on 24 cores. The figures above, and those of `ee040fa3` and `7e4be3f0` in time-table-of-revision-6.md, are with the reserve.
