# The work on outages is in the history, and not yet in the product

Its parts were written in parallel, and their combination has not passed all tests. Shipping it would have meant failing tests or weaker ones; dropping it would have lost it.
It is therefore merged without its content. `git restore --source a5b60aab --staged --worktree .` restores the tree, after which README.md and CHANGELOG.md need their later changes again.

| commit | content | state |
|---|---|---|
| `a5b60aab` | Solver revision 5; the simulator's Linux TCP and outages; kernel recordings; the generative wire test; blocked flows and `not_sent`; `flow`, `link` and the codec machines; span readers; holds of recorded inputs | Some tests fail, and its golden answers are outdated. Its journal has the decisions. Observation takes 2,126 to 2,319 ns a packet with the join, against 1,219 to 1,564 before. |
| `cd1568ae` | Removes a slowdown of the RaSTA machine in outages | Applies to the first |
| `6de0c748` | Joins taps across a translation of both addresses | Applies to the first |
| `f19a5914` | The ledger and one verdict | Unfinished |
| `631e5b13` | Timeouts, retries and queues that no profile shows | Unfinished |
| `b7ad7e52` | Further work on holds and missing coverage | Unfinished |

`de2e586d` (held-lock) gave every hold a provisional margin of 2.5 h. Two tests then saw time that should have expired, so it is reverted here, but not in `a5b60aab`.

**Wrong guess.** Three replacements in `observe` and two in the solver were expected to be independent behind `wire.Observation`. They shared the delta encoding and the journey tests, and waited for each other.
