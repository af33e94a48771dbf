# Solver speed

**Problem.** Every tile is solved at ingest, and a cold query waits for the slowest tile of its trace. Random applications ran
ten times slower than signalling, one tile of a hot random host took 4 s, and `long-activations` took a CPU hour.

**Method.** A scratch copy of `kilnsim audit` kept the events of 17 workloads (30 hosts; signalling seed 1, random seeds 1 to 11,
201 and 202), solved every tile and found every run on one thread. The machine was saturated and CPU times varied by up to 1.5x,
so most decisions rest on counts. *Work* is executed states per tile. *Mean* is the geometric mean over the 17.

**Diagnosis.** The profile was flat; counting per tile found the cause. The window held 4 to 19 times the events of the tile,
and on slow applications half of the work went to runs that had ended long before. The search for the start of a long run
accepted any event of any program that can send a message, so it branched backward until it hit a limit.

## What each change gained

| change | gain by itself |
|---|---|
| Follow only events that can directly precede a message, only from replies after which something can be sent, and drop runs that can no longer send near the tile (measured together) | Mean work 78,000 to 48,000. Extra tiles read per solve: signalling 1.5 to 0.2, its 10x host 5.1 to 1.4. That host: 39,000 to about 80,000 events/s |
| Balance prices on linear weights, over contested lattices only | 21% to 12% of a hot host's CPU |
| Convolve by prefix sums | Delay tables 17% to 4% of CPU in a fresh process |
| States with equal clock and variables share one scan of the stream | Mean work 47,700 to 40,400 |
| The last reply of a burst stands for all if they end alike | Not timed apart from noise; walking the members took 7% on a hot host |
| Widen strained runs first, then suspects, only for messages of the tile itself; hidden failures only for strained runs | Mean work 40,400 to 37,800, 36,900 and 35,700 |
| Group bursts on streams that also carry single messages | Mean work 35,700 to 34,300, and wrong runs 2.95% to 2.87% |
| Leaf runs, whose rule only replies, come from the observation alone | 20 cold queries on 600 hosts: 755 to 456 solves, 7.6 to 5.4 CPU s |
| `FindRun` reuses its memory (measured with leaf runs) | About 1,000 to 700 ns per event on signalling |
| Causes within the loaded tiles join the solved problem; doomed failure branches are not entered; hard budget (measured together) | Mean work 35,200 to 32,500; solves per tile on a hot random host 2.0 to 1.0. No change in the CPU time of `explain` |
| Bound field scores by the value's frequency | Mean work 32,500 to 31,700, same answers |
| A Bloom filter of field values per candidate | 10x host, seed 101: 65,000 to 82,000 events/s, same answers |
| An optional send starts from the score of omitting it | Same host: 82,000 to 89,000 events/s, within noise; same answers |

## Result

Wire events/s per core for `SolveTile` and `FindRun` together: median and range of three alternating runs. Seeds 101 to 104 were
held out, except that the last two changes above were timed on seed 101. The new wrong runs are given with order evidence
disabled, so that they show these changes alone.

| workload | before | after | slowest tile, ms | wrong runs, % |
|---|--:|--:|--:|--:|
| signalling 101 | 143,000 (92–143) | 276,000 (271–309) | 38 to 12 | 0.72 to 0.73 |
| storm 101 | 115,000 (108–116) | 167,000 (166–198) | 53 to 34 | 0.99 to 0.88 |
| 10x host 101 | 59,000 (48–69) | 111,000 (88–133) | 105 to 61 | 7.05 to 7.02 |
| 20x host 101 | 39,000 (24–45) | 56,000 (52–66) | 328 to 213 | 13.60 to 13.60 |
| random 101 | 41,000 (38–45) | 121,000 (118–128) | 155 to 36 | 1.56 to 1.24 |
| random 102 | 55,000 (44–60) | 133,000 (130–148) | 101 to 34 | 1.88 to 1.69 |
| random 103 | 28,000 (26–31) | 73,000 (68–96) | 177 to 41 | 0.91 to 0.87 |
| random 104 | 70,000 (69–95) | 153,000 (147–198) | 85 to 25 | 2.12 to 2.09 |
| 10x host 1 | 46,000 (32–50) | 141,000 (132–158) | 342 to 80 | |
| random 6 | 14,000 (12–16) | 30,000 (28–34) | 446 to 161 | |
| random 11 | 14,000 (10–14) | 82,000 (77–93) | 515 to 75 | |
| 10x host of random 7 | 2,200 (2.1–2.3) | 14,000 (12–16) | 3,696 to 621 | |

On four cores the slowest tile of the two 10x hosts takes 38 and 52 ms, against 72 and 203.

`long-activations` on random seeds 201 and 202 (60 hosts, 204 queries) takes 261 CPU s in all, of which solving takes 30; most
of the rest decodes the 30 s between a call and its reply. The old build had not finished seed 202 after 298 CPU s, which the new
one does in 95. Decoding became faster in the same period, and the old build was not profiled, so the shares are not known.

## The bound on work

Past its budget a round used to narrow the beam and go on. Now, past twice the budget, each further lattice gets 100 states, and a
run whose search ends there has a confidence of at most 0.5. A solve has at most three narrow rounds and one for late causes; all
widening shares one budget. A tile has at most two solves. Prices and exchanges are linear in the edges. The search for causes
stops at 48 tiles and 500,000 events. Building delay tables is not counted.

## Wrong guesses

- **A backward bound at joins.** States that differ only in when an earlier branch ended seemed to fill the beam. Ignoring that
  time altogether, which bounds any gain from it, saved 1% of the work.
- **Merging states that differ only in their used events**, to get a lattice instead of a list of paths on shared streams: 3% to
  7% less work, and wrong runs 2.95% to 3.06%. The beam was in fact overflowing with ungrouped fanouts.
- **Rebuilding only uncertain lattices after calibration.** On congested live captures a quarter less CPU, but `root-cause`
  99.3% to 97.2% and 85.1% to 79.3%, and 18% and 59% of confident traces wrong instead of none. A lattice that lacks the true
  event looks certain.
- **Narrower settings.** Beam width 24 saved no work and a margin of 11 bits 7%; a halo of 12 ms, which would build fewer runs
  twice, saved 2%. They raised wrong runs from 2.38% to 2.45%, 2.42% and 2.40%. A looser price tolerance, and skipping exchanges
  outside the halo, gave no measurable speed.

## What remains

Signalling is at about a quarter of the roofline in [solver.md](solver.md). Only lattices are built in parallel, and they are a quarter to
a half of a hot tile. On live captures a congested tile builds them twice. Applications with slow hidden steps have dozens of
real candidates per step, and take 30 to 65 ms a tile.

## With all of solver revision 2

At `00bdf18`, three runs of `kilnsim audit --hosts 30 --duration 2s --seed 101` on one core gave 192,000, 231,000 and 184,000 events/s,
which misses the target of 250,000. The hot host of `--scenario hot10` ran at 77,000, 101,000 and 117,000.
