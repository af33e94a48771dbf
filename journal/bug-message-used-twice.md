# 7.2: the solver used one message twice

**Found by** independent testers (models), of the engine and of histories: `engine-solver-uses-message-twice-fails-query` and `history-fanout-reuses-message`.

**How it showed.** On intact captures a query ended with `fails check message_in_two_traces`. With `--queries`, the answers of all other lines were lost too.

**Cause.** A state of the lattice remembers the events that it has sent, and drops them as early as it can so that states merge. It dropped them too early:

| dropped | but |
|---|---|
| Events before the earliest time of the next send | That time can decrease: a parallel branch can start before the previous one, each send can precede the last, and a caller resumes at its timeout while its hidden callee runs on. |
| Events of the instruction's own stream | A fanout that is matched peer by peer sends on it again. So does the silent retry of a call whose connection failed, which no case showed. |

**Fix.** The own stream counts as a future one until the last peer, and before a retry. Events are still dropped for their time, but the state keeps the highest
such index, and a candidate below it that any state has dropped is looked up among the edges that lead to the state. That is exact and rare. Remembering every
message of a fanout was not tried, since no two states could then merge between its peers.

`explain --queries` prints an error line for a query that fails, answers the others, and exits with 1 or 2. It still stops if no collector responds.

**Test.** `TestNoPathSendsAMessageTwice` (`infer/lattice`; all three rows failed before) and `TestFailingQueryKeepsTheOtherAnswers` (`cmd/kilntrace`). Both cases and
their controls hold. A temporary build also searched every lattice for any path with a repeated event, on random application 158 with 8 hosts:

| scenario | lattices with such a path, before | after |
|---|--:|--:|
| `send-delays` | 671 | 0 |
| `real-program` | 860 | 0 |
| `loss` | 652 | 0 |
| `failover` | 802 | 0 |

**Cost.** Answers can change, so this needs a new solver revision. **Left.** A violation in one trace still ends its own query in an error, as it must not be answered.
