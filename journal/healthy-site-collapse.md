# A healthy site of 600 hosts collapsed

**Problem.** After the outage work, ingest cost about twice that of `0770c182` at 120 hosts (4.9 cores against 2.5). Nobody had run 600 hosts. There the collectors were near their 24 cores, and the
start of the traffic put the passes behind. They drifted up to 20 s apart, each exchange parsed an evicted tile of a peer again, and that kept them behind.

| build | changes since the row above | healthy site, 20 queries/s, idle machine |
|---|---|---|
| `2bee5054` | | 438 of 506 refused; 0.2% right within 1 s (one run, seed 4410) |
| `af106e3b` | No skew prefetch for a late agent; a lag bound that the cache covers; [a cheaper witness](witness-cost.md); fewer solver rounds | Deltas recover, but 40,000 tiles of the first 30 s are skipped. 261 refused; 2.4% (one run, seed 4410) |
| `984db412` | Causes only instead of a refusal, not beside it; later passes while shedding; search and backfill pause | None refused; 100%, on 18 cores (three runs, seed 52001) |

The changes were measured together at this size, and the last row has another seed.

## Wrong guesses

- That a scaled site shows the same. With 120 hosts it was merely expensive, since its collectors had spare cores.
- That one regression explains the cost. A profile by package has 35.7 CPU s against 26.9, and no package with more than 1.4 s of that difference apart from the wire layer as a whole (2.1 s).

## Open

A storm still needs more than 24 cores, and shedding does not leave the queries enough: 2.6% to 4.1% are right within 1 s, against 4.6% to 9.4% in `0770c182`.
Deltas alone are the floor, and they are not yet one streaming pass. Solving each run once and treating equal requests as one class are not built.
