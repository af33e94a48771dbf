# Failures of any age, on separate machines

## Method

`kilnsim bench history` at 600 hosts and 1.5M messages/s, with mutual TLS, after a restart of all collectors with empty page caches. Three senders
of 4 cores replayed a loop of 15.6 s. Each row is one run. Seed 77 was used for tuning. Seed 9002 was first run on `5d149f3`; two fixes of
background work followed from its runs. `90afa06` ran on seed 9001 of an earlier simulator, whose load and measured properties are the same.

| commit | collectors | seed, history | right within 1 s | failure p50 / p99, ms | window p99, s | freshness p99, s | cores: ingest profile; failure phase |
|---|--:|---|--:|--:|--:|--:|--:|
| `90afa06` | 12 | 9001, 600 s | 6.7% | 1,948 / 5,182 | 28.6; 42 of 62 refused | 2.1 | ; 56 |
| `83453ff` | 3 | 77, 70 s | 90.4% | 263 / 9,037 | all refused | 2.7 | 18.9; 18.4 |
| `6964360` | 3 | 77, 70 s | 99.7% | 78 / 442 | 1.3 | 2.6 | 16.0; 18.1 |
| `97a7657` | 3 | 77, 70 s | 99.7% | 54 / 157 | 1.2 | 2.5 | 15.2; 17.0 |
| the same with PGO | 3 | 77, 70 s | 99.7% | 53 / 162 | 1.0 | 3.0 | 15.0; 17.4 |
| `99b0c46` | 3 | 77, 600 s | 99.9% | 53 / 576 | 3.0 | 5.2 | 14.1; 16.9 |
| `5d149f3` | 3 | 9002, 80 s | 100% | 30 / 92 | 1.2 | 1.8 | 12.4; 14.4 |
| `c85761f` | 3 | 9002, 600 s | 99.8% | 44 / 440 | 1.1 | 2.0 | 16.7; 17.0 |
| `90bc1ad` | 3 | 9703, 600 s | 99.6% | 31 / 122 | 6.7; 5 of 62 refused | 2.6 | ; 15.0 |
| `576a565`, 6 agents absent | 3 | 77, 70 s | 68% partial | 55 / 192 | 1.4 | | 15.2; 17.0 |
| `c85761f`, 6 agents absent | 3 | 9002, 70 s | 90% partial | 58 / 165 | 2.3 | | ; 16.4 |

The runs of 600 s on three collectors used a retention of 7 or 8 minutes, since a disk held ten, and queried the last 220 or 270 s.
The machines' speed varied with their other guests, so a difference of a core or two between rows shows nothing.

## What the runs found

- **Starved queries.** In the first run, large and demoted queries ranked below the decisions, which never ran out of work.
- **Profile-guided optimization** gained 1%, within the noise, and was dropped. The profiles are flat, and the code runs about half as fast as in
  microbenchmarks, which suggests cache misses.
- **Only the long runs expire data.** They showed a panic at the expiry frontier, and a backfill that derived each block there again just before
  it expired: 1.45 cores, and more in peer exchanges. The backfill now leaves those blocks alone: it took 0.02 cores while data expired, and
  ingest 13.8 in all. The long run was not repeated.
- **Search competed with the backfill.** After a restart, background builds solved the skipped tiles without storing them. They now wait for the backfill.
- **Absent agents stalled the search.** Every search was `not_indexed` after 6 s. No pass supplies the entries of a host without a capture, so
  no background block was ever whole. Background builds now compute those entries, and two searches then took 1.5 and 0.4 s. The same change checks a
  silent agent's ranges against the watermarks instead of reading them. That was a wrong guess at the cause, since these agents had never registered, and its gain is unmeasured.
- **The first 40 s after a restart make the p99.** The passes catch up while the queries start, and tiles that have left the memory are parsed again. Not fixed.
- **An absent agent still taints too much.** Half of the traces touch one of six absent hosts, and 80% of the others were partial, although a peer's
  uncaptured range is dropped where it is far from the run. The reason was not traced. An agent that registers and then stops was not run at this size.

## Power loss

On `f2c2682`, all three collectors lost power twice in 85 s of full load. A search of the whole time afterwards was `complete` on the sixth
attempt, so no host lacked an acknowledged range. The first five named the last second as `not_indexed`. No answers were compared.

## Against the earlier commits

Three alternating runs each of `d444d66`, on an otherwise idle machine of 32 cores, with 60 hosts and unused seeds 9103 and 9104.

| measure | `b682ab9` | `90afa06` | `d444d66` |
|---|--:|--:|--:|
| 193 failure queries on files, ms | 1,472 to 1,586 | 343 to 421 | 317 to 336, and 373 to 402 beside `b682ab9` |
| `bench replay`: failure p50, ms | | 8.8 to 9.9 | 11.3 to 12.2 |
| failure p99, ms | | 38 to 97 | 31 to 38 |
| window p99, ms | | 219 to 316 | 157 to 167 |
| freshness, longest of about ten, ms | | 1,679 to 1,727 | 1,733 to 2,850 |
| cores with the failure queries | | 5.9 to 6.2 | 2.4 to 2.6 |

With 20 s of history, `90afa06` solves all of it again within seconds of the restart, so its median is that of a warm cache, and is the better one.

## Cluster time

This round so far: 775 core-hours of 1,800. Of those, 40 went to the run of `90afa06`, about 180 to [faults at peak and scale](peak-faults.md) with the spoiled runs,
and about 470 to the [live run on 600 hosts](live-runs.md#the-third-large-run-deltas-and-decisions). The live run on 1,000 machines has not been made.
