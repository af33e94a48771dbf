# The solver's cost at ingest

**Problem.** Every tile is solved at ingest. The solver took 3.3 µs an event, or seven cores of the cluster, against a budget of 3.5.

**Method.** The events of a workload were kept in memory, and all tiles solved on one thread, 6 to 25 times. A result is the sum of each
tile's least time. The machine's load moved results by up to 1.6 times, so old and new ran at the same time, except in the first two rows.
The workload is signalling, seed 1, 30 hosts. Accuracy was checked after each row on the workloads of [origin-confidence.md](origin-confidence.md).

| change | ns an event |
|---|--:|
| No lattice for leaf runs; events that cannot compete stay out of the window; a hash table pairs replies; the fit takes one logarithm for 16 samples (together) | 3,400 to 2,100 |
| Lattices with one path skip search and sums; no allocation in order evidence and frames (1.6 to 0.15 objects an event) | Not separable from noise |
| An earlier run is rebuilt only if its calls let it send again; neighbouring conditions are screened on 32 samples | 1,862 to 1,698 |
| A timer starts only at a message that no other run requires | 1,839 to 1,751 |
| Quiet runs are solved at query time | 1,545 to 1,430; assembling a step 725 to 1,038 ns |
| States merge in place; half the margin on hosts without slow steps | 1,220 to 1,116 |
| Assignment and encoding, see [assignment-speed.md](assignment-speed.md) | 4% |

The profile is now flat: lattices take about a third, the window a seventh, and calibration, assignment, extraction and encoding a tenth
each. The cluster's cores need about twice these times.

| dropped | result |
|---|---|
| Profile-guided optimization of the benchmark | 1,698 to 1,753 ns: nothing. |
| A beam margin of 11 bits instead of 13 | 7% faster on signalling and 1% on a random application; confident traces wrong 15 to 22. |
| A window shared between tiles | Not built. Bursts, rates and value counts depend on the whole window. |

## Loops

A loop pruned its repeating states only against each other, so it ran to its `max`. They are now pruned against the best state that left
this loop or an enclosing one, and an iteration without a message does not repeat. Two static analyses walked a loop's body twice, which is
2^depth; both now remember one iteration. Thirty queries on six hosts:

| rule | before | after |
|---|--:|--:|
| `max` 3 | 0.45 s, 30 causes right | 0.7 s (a busier machine), 30 |
| `max` 100 | 12.6 s, 29 | 0.7 s, 30 |
| `max` 10,000 | out of memory | 0.8 s |
| 25 nested loops | no answer in 25 s | 0.8 s, 30 |
