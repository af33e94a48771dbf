# The per-host solver

**Problem.** Give each outbound message of a host to a run and a hidden path, with an honest confidence.

Figures are the share of wrong runs from `kilnsim audit`, or answer metrics from `kilnsim score`. Tuning used signalling
seed 1 and random applications 1 to 39. Speeds come from a busy machine and vary by about 1.5x.

**Choice.** One lattice per run, coupled by prices and repaired by exchanges. The lattice comes from interpreting the
handler on a set of states, so nothing is unrolled and recursion needs only a depth limit. The greedy baseline
(`--solver greedy`) uses the same lattices in time order: 1.73%, 3.66% and 5.94% wrong on three held-out applications,
against 0.87%, 1.42% and 2.03%.

## What mattered

| change | effect |
|---|---|
| First version | 1.51% wrong on signalling (60 hosts), of which 0.39% search error; 25,000 events/s |
| Discount each site's best score in the beam, and group the messages of a fanout | Search error 0.00% (30 hosts); random application 1: 4.96% to 1.48% |
| Merge states with similar delays, allow tap reordering, widen only a few suspects, learn key associations | 1.09% to 0.79% wrong, at twice the speed; sample `exact` 93.4% to 97.8% |
| Beam width 12 to 40 | Random application 2: 2.11% to 1.87%. A margin of 20 bits instead of 14, or 100 price iterations instead of 16, gained nothing |
| Floor the probability of unprofiled failures, and make a deviation costlier than a rare path | `root-cause` 96.0% to 99.6%; with a 10x host 95.6% to 99.7% |
| Prune states with a hidden failure apart from the others | `root-cause` without structure 94.5% to 100% |
| Remember every event that a later thread could repeat, not the last three | `root-cause` on random applications 7 and 11: 52% and 29% to 97% and 99% |

Rows with several changes were measured only together. The last defect did not show on the first six random applications
or on signalling: breadth of applications found more than depth on one.

## Wrong guesses

- **Prices as a guide for the wider beam.** Each event that a path took from another run scored above chance, so long wrong
  paths pushed out the true short one, and the rebuilt lattice lost a path that the narrow one had.
- **Smoothing branch counts twice** (context toward pooled toward uniform) gave an unseen branch 1/n² instead of 1/n.
- **A fixed stride for calibration samples** picked the same step of every three-step run. The fitted overhead then ruled
  out short delays, and `exact` on the hotel traces fell from 99.6% to 88.2%.
- **Tap order within 150 µs of application order.** In the sample 4% of sends reach the tap up to 0.5 ms late.
- **Exchange odds as near-exact marginals.** Against enumeration of dense 5 x 5 problems their mean error is 0.057, not the
  0.04 that the test first demanded; its bound is now 0.06. Counting distinct exchanges separately gained only 0.005.

## Tiles

Each tile is solved alone and decides only its own events. That needs one solve per tile and no ordering between tiles,
unlike solving even tiles before odd ones, which was not built. The price is that two tiles can disagree about a run; it is
then parsed again from the events that each tile gave it.

| tile | CPU, signalling / storm / random 6 | `root-cause` |
|---|---|---|
| 125 ms | 15.7 / 28.9 / 53.3 s | 99.6 / 91.3 / 86.8% |
| 250 ms | 13.1 / 21.2 / 36.1 s | 99.6 / 91.9 / 92.3% |
| 500 ms | 7.1 / 10.0 / 15.5 s (machine less busy) | 100 / 95.8 / 93.4% |

500 ms is better when every tile gets solved. It stays at 250 ms because a single query on a hot host waits for one whole
tile, and a longer tile delays a complete answer and needs more coverage after a trace.

Built and dropped, since neither changed `root-cause` or `exact` beyond noise:

- Letting the previous tile's choice win where the event's tile gives it to an earlier run.
- Edges that omit one contested step, so that a run loses that step instead of its whole path.

## Speed

The roofline is roughly 5 states and 10 edges per outbound event at 100 ns each, or about 1,000,000 events/s.
[solver-speed.md](solver-speed.md) has the measurements.

## Detailed rules: the phases, as of `5f4e611e`

| step | package | what happens |
|---|---|---|
| Compile | `infer/program` | Rules become programs per component, with smoothed probabilities and resolved peers. |
| Expand | `infer/lattice` | A beam search executes the handler of each trigger over the visible events and records its legal runs as a lattice. Scores come from branch probabilities, delays, field values, receivers and the order of equal requests. Parallel branches are expanded one after another, never interleaved. |
| Calibrate | `infer`, `infer/delay` | The tile's own delays fit a slowdown, a tap overhead and a queueing level per component and 8 ms interval. Functions from a key to a receiver or field are learned the same way. |
| Assign | `infer/assign` | Prices on events couple the lattices. Each takes its best path, and exchanges between runs improve the result. Rejected exchanges give the confidence and the alternatives. |
| Diagnose | `infer` | If the runs share a symptom, the tile is solved again with the stalled components and timeouts that they reveal. |
| Widen | `infer` | Runs without a plausible path, and runs near an unexplained message, are expanded again with a wider beam, and last with waits of any length. What is left is `unmodeled`. |
| Decide | `infer` | Each failure gets the probabilities of its possible origins, and the chosen paths are encoded against the tile's events. |
| Assemble | `infer` | A tile sees 250 ms on both sides, and up to 750 ms ahead while two competing calls are open, but decides only its own events, so no message is in two runs. A run is put together from the tiles that it spans. A run that competes for no event is solved alone, when a query asks for it. |
| Match backlogs | `infer` | A write to a blocked flow is an edge without a message. When the block ends, its writes are aligned with the transmitted messages by field values and stream order. |

Work is bounded by counting executed states, never by time; past twice its budget, a round gives each further lattice only 100 states.
A run whose search was cut short, or about which two tiles
disagree, gets a lower confidence. Scores are fixed-point logarithms, and a test rejects any fused multiply-add in the
solver, so amd64 and arm64 perform the same arithmetic. Any change to answers needs a new `model.SolverRevision`; golden bundles in
`tests/testdata` enforce that, and `go test ./tests -create-golden` records new ones.
