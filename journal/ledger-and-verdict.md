# One ledger and one verdict

**Problem.** Traces, `--failures` and the search each decided whether a call failed, and disagreed. Each unanswered call scanned 40 s of tiles, and a reply that every
tap missed could keep live answers partial for as long.

**Design.** `engine/ledger` shares the facts of a tile among its open calls, and ends a search at a hole that has room for the reply. `engine/verdict` maps facts to outcomes
by one table. The search no longer predicts the solver: it reads the decisions of each tile that sends a call, so a search of files solves those tiles. That cost was not measured.

**Method.** `TestLiveAnswersAreCompleteAndFinalWithinSeconds` cuts the captures 7 s after each window. Both workloads are from the simulator of `0770c182`.

| Partial answers | `full`, 60 hosts, seed 102 | `storm`, 12 hosts, seed 7 |
|---|--:|--:|
| `0770c182` | 10 of 51 | 28 of 105 |
| First ledger | 27 of 51 | 37 of 105 |
| With both guesses below corrected, and the taps always joined | 11 of 51 | 11 of 105 |

The target of 1% is missed.

**Wrong guesses.**

- The first ledger counted earlier open calls as rivals, but not the earlier holes that held their replies. It waited more often than the release.
- Ending a search at a burst that left no hole replaced the captured replies of calls that waited for a handshake. Such a search again takes the longest activation.

**Price.** A stalled call beside the lost reply to an older one has both outcomes, and its late reply is a trace of its own. Before, it waited and was right.

Tuned on `full` 101 and 102, `storm` 7 and `long-activations` 9.
