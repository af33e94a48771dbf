# A second attempt at the solver's cost

**Problem.** The solver took 5 to 6.5 of the cluster's 14 cores. The goal was half of that. **It was missed: the gain is about 1.2 times.**

**Method.** Observations of real captures were kept in memory, and tiles were solved on one thread in the order of ingest, each host in
turn. The machine was saturated, and times of one binary varied by 2 times. Two measures were stable to about 1%: old and new
pinned to the same core at the same time, and instruction counts from `valgrind --tool=cachegrind`. Tuning used signalling seeds 77, 8101
and 8102 (full, storm, hot10, hot20) and random seeds 8101 to 8105.

**Diagnosis.** The solver is bound by instructions, not by memory: about 14,000 an event on 14 hosts, at 2 a cycle. Solving one tile twice
in a row, with everything in the caches, saves only a third. No function has more than 5%. The 38% of the runs that compete for an event
take most of the time, and their alternatives are real: three quarters of the edges that the search creates on signalling survive it.

## What each change gained

| change | gain by itself |
|---|---|
| Each tile is indexed once, without pointers, and kept for the host's next solve. Lost messages are listed by stream. A run that repeats an earlier one's shapes takes one symbol, and free messages are bit sets (measured together) | 3% to 6%; decisions 4% to 7% smaller. On a 20x host, matching lost messages fell from 16% to 3% |
| Lists of requests and triggers replace a dozen passes over the window | About 15% with the row above, from runs that were not pinned; the same decisions |
| Hashed children of delay chains, searches and Viterbi steps without branches, lattices in time order | 2%; the same decisions |
| Edges that only join paths are bypassed; weights need no Viterbi pass; conditions are fitted to 64 samples, not 96 | 6% of the instructions |
| A chain of causes ends at the number of messages that a run can send | 20x hosts: windows 12% smaller. A loop on a busy host had led the search back tile after tile |
| No exchange that both lattices' posteriors rule out; a lone state takes a choice in place | 3.6% of the instructions |
| Only bound fields are indexed | 1% of the instructions |
| Equal states, callers and forks are found by hash; rival paths are replayed in place | Storm 11%, a random storm 3% more; otherwise 0% to 4%; the same decisions |

The cached indexes take about 90 bytes an event, for three tiles of each solved host and at most six. `--cache-size` does not count them.

## Result

The speedup over `0bc4870`, as the range of three pinned runs. It is net of the accuracy work of the same period, which added search in
storms. Seeds from 8201 on were not used for tuning, except that the last row above was profiled on the storm and on random 8202.

| workload | speedup | slowest tile, ms, on the saturated machine |
|---|--:|---|
| signalling 8202 | 1.17–1.22 | 5–9 to 5–7 |
| signalling 77, a tenth of 600 hosts | 1.24–1.28 | 18–25 to 17–22 |
| storm 8201 | 1.13–1.19 | 42–81 to 45–72 |
| hot20 8201 | 1.27–1.37 | 187–253 to 111–198 |
| random 8201; 8203 | 1.18–1.27; 1.13–1.16 | 12–14 to 12–13; 41–64 to 29–45 |
| random storm 8205 | 1.11–1.18 | 76–93 to 97–127 |
| signalling 8202 without cached indexes, as for a query under a new model | 1.11–1.12 | |
| decoding the decisions, signalling 8202 | 1.21–1.27 | |

A congested 20x host of seed 8101 still has tiles of 0.5 s. A new solver spends 15% of its first 50 tiles on delay tables.

The three groups of changes that alter answers were each scored against their parent, on random seeds 8201 to 8208 and signalling seeds
8201 to 8203, with 30 hosts. `stated-cause`, `exact` and the wrong share of confident causes, in percent:

| group | random, full | random, storm | signalling, storm |
|---|---|---|---|
| Tile index | 92.9 to 92.7; 48.6 to 49.2; 0 | 87.8 to 87.6; 24.5 to 24.0; 0.38 to 0.58 | 96.7; 41.1 to 41.4; 0.21 to 0.22 |
| Bypass, samples, causes | 93.1; 49.2 to 49.7; 0 | 88.3 to 88.2; 24.8 to 24.4; 0.46 to 0.09 | 97.6 to 97.7; 41.1 to 40.9; 0.09 to 0 |
| Exchanges | Unchanged | Unchanged | Unchanged |

Signalling without a storm kept 100; 78.7; 0 throughout. By seed, `stated-cause` of random applications ranges from 76% to 100%, and from
78% to 97% in a storm.

## Dropped

| attempt | result |
|---|---|
| Deferring each quiet run until a message in its reach is required by no other run | 5% fewer runs, 1% at most, and slightly fewer confident traces. Cheap runs are not where the time is, which also bounds a direct match for keyed runs |
| Exchanges over only the probable edges of a lattice | Nothing. The large lattices are those whose posteriors are spread |
| Scoring the edges of an exchange without a closure | Nothing |
| Building lattices under a calibrated condition (an upper bound) | 5.5% of the instructions |
| A beam margin of 11 bits | 8% of the instructions; it had already cost calibration in [solver-ingest-cost.md](solver-ingest-cost.md) |
| Merging clocks that differ by a third instead of a sixth | Nothing |
| No exchange below a posterior of 0.008; none for an event of a recorded alternative | 1.7% and 0.6%, with 15 and 12 confident wrong runs in a storm instead of 10 |
| A price tolerance of 3/16 bit; 3 and 10 iterations instead of 8 and 16 | 1.1%; 0.3% |
| Beam widths of 24 and 3 instead of 40 and 8 | 1%, and twice the wrong runs on one random application |
| Profile-guided optimization | 2% |

**What remains.** Nothing that was tried within a tile gives more than a few percent. Tiles of 500 ms saved about a third in
[solver.md](solver.md), but delay answers. On one random application a third of the wide search goes to runs that ended before the tile.
