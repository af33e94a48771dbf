# The cost of assignment, extraction and the decisions column

Together they were 30% of the solver's time, in a flat profile with no function above 2.3%. Times are sums of per-tile minima over 12 repetitions, with old and new
binaries running side by side, on signalling seed 1 and random seed 7001 (both used for tuning).

| change | signalling, random | decisions |
|---|---|---|
| Only 17% of the edges of contested lattices have a contested event. They are now a list of their own, so the sums need no indirection and the usage no dependency chain. Moves are stored and coded in place, and a request is searched from the previous one. Not measured apart. | Solving -4.2%, -6.6%; decoding -13%, -25% | The same bytes |
| Rejected: a price tolerance of 1/4 bit instead of 1/16. | -2.3%, -3.7% | Others, 1% larger; not worth a risk to calibration, which was not measured |
| Rejected: no exchanges for lattices without an edge in the tile. | -0.8%, -0.8% | Others |
| Rejected: the window's call table holds each call's identity instead of a pointer, and the second grouping of bursts is skipped if no leader is left. | +2.6%, not run | The same bytes |
| Rejected: that, and a pass that touches each event's call and fields before the window is filled. The benchmark's caches are warmer than a collector's. | +3.4%, not run | The same bytes |

Collapsing the uncontested chains of a lattice was estimated at 1%: a call makes only 3.7 passes beyond the first, and would need a full pass at the end.
