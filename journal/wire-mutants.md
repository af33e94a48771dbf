# Mutants of the engine, and errors of the oracle

**Problem.** A campaign with few failures shows little unless it finds seeded defects, and its failures must be the product's.

## Mutants

`kilnsim wire mutants` builds one-line defects through an overlay, and counts the variants that fail with the defect and pass without it.
The first run had 400 variants of executions 2000 to 2399, and ended at a pattern that no longer matched. The second had 800 variants of executions 3000 to 3399.

| Mutant | First run | Second run | Most frequent class |
|---|--:|--:|---|
| `flow-no-duplicates` | 9 | 27 | udp message: doubled in a complete answer |
| `flow-summary-transport` | 23 | 16 | tcp message: doubled in a complete answer |
| `flow-unsigned-distance` | 0 | 64 | http outcome: answered call is stated as unanswered |
| `http-no-pipeline` | 7 | 2 | http outcome: answered call is stated as unanswered |
| `ledger-half-close` | 11 | 11 | http outcome: answered call is stated as unanswered |
| `ledger-hole-direction` | 6 | 1 | tcp outcome: answered call is stated as unanswered |
| `ledger-ignores-coverage` | 0 | 0, then 2 of 1,600 | http excerpt: outcome: answered call is stated as connection_timeout |
| `link-adjacent-is-copy` | 0 | 1 | tcp evidence: a tap that holds the message is said to lack it |
| `link-always-delivered` | 31 | 54 | http evidence: a tap that holds the message is said to lack it |
| `link-ignores-skew` | 4 | 9 | http invariance: outcome |
| `link-latency-sign` | 1 | 3 | http message: aborted attempt for a connection that carried its call |
| `rasta-accepts-rejected` | not run | 1 | rasta message: doubled in a partial answer |
| `rasta-sends-repeats` | not run | 61 | rasta message: doubled in a complete answer |
| `verdict-abort-is-timeout` | not run | 65 | tcp outcome: disconnected call is stated as timeout |
| `verdict-certain-datagrams` | not run | 11 | rasta delivery: reply that was read is not_delivered |
| `verdict-no-alternative` | not run | 21 | udp outcome: timed_out call is stated as answered |

| Survivor of the first run | What was missing |
|---|---|
| `flow-unsigned-distance` | The kernel's initial sequence numbers never wrap. One stream of half the executions is now renumbered. Renumbering all of them gave connections equal numbers, which broke the oracle's matching. |
| `ledger-ignores-coverage` | The query's window held every missing range, so each such answer was partial anyway. A window of 1 ms was not enough by itself, since the peer's tap supplied the reply; a range that all taps lack was needed too. |
| `link-adjacent-is-copy` | An `unknown` delivery was always accepted, and no longer is if a tap shows the arrival. That was a wrong guess: an older property caught this mutant, once in twice as many variants. |

Four mutants fail only one or two variants, so the 120 variants of the test in CI would miss them.

## Errors of the oracle

Each of these was reported as a failure, although a right answer for another execution has the same captures, or the answer stated its doubt.

| Now accepted | Why |
|---|---|
| `not_delivered` with a `delivery_confidence`, and the outcome that rests on it | It states both. |
| A wrong outcome or delivery, if a missing range of the caller or callee overlaps the call | The answer is partial for it. |
| Two outcomes in lossless captures, if the network lost a datagram reply, no sequence numbers enclose the silence, or the callee closed within 10 ms of a half-close | Tap loss or a cancellation gives the same packets. |
| A success of a caller without a tap, if the callee's packets are those of a timely reply | They equal healthy traffic. |
| `aborted` for a caller that timed out, if the network lost the callee's close | The callee did abort. |
| `clock_skew` for two taps without a common packet, and `not_understood` after a tap outage of a tile | No capture shows that the other tap is complete. |
| A reply gap under a call with both outcomes | The hole can hold a heartbeat. |
| A RaSTA reply within 3 ms before a disconnection | The recorded program reads its two channels concurrently. |

## Failed variants in the mode `random`

The engine and the oracle both changed between the rows, and most rows have other programs, so no difference is the gain of one change.

| Executions | Variants | Failed |
|---|---|--:|
| 50000 to 50399 | 0 to 1499 | 10.7% |
| 2000 to 2399 | 0 to 1999 | 7.7% |
| 2000 to 2399 | 2000 to 3599 | 5.1% |
| 3000 to 3399 | 0 to 1999 | 6.7% |
| 3000 to 3399 | 2000 to 3199 | 3.1% |
| 3000 to 3399 | 4000 to 6399 | 2.6% |
| 4000 to 4398 | 0 to 2999 | 3.0% |

At 0.5% tap loss, 20 of 798 variants of the last row failed, and 0.47% of the verdicts were ambiguous. All of these, and executions 0 to 599, are tuning seeds. Executions from 60000 are unused.
