# Pairing, closes and idle holes, driven by generated variants

## Problem

`kilnsim wire check` failed 98 of 800 variants, and nine known issues concerned framing, pairing or losses on idle flows. `observe` also still decoded other tiles for ICMP errors,
and three searches, each with its own limit, looked for the holes of idle flows.

## Changes, each by itself

| Change | Result |
|---|---|
| An SCI field of over 8 bits is an identifier, which decides at any age and across connections | 24 to 15 failures of 200 RaSTA variants. Narrow fields keep the old rules, since a failure may report the actual state. |
| RaSTA retransmissions are linked once, in sequence order; only a confirmation without a response in between proves acceptance; a telegram that is rejected to the end is `not_delivered` | 23 to 15 failures of 500 RaSTA variants. |
| The RaSTA machine merges its directions, reuses its buffers and pairs its final window once | `BenchmarkRaSTA`: 27 to 31 µs a message before, and 9 in one run after. The last release takes 18 to 25. |
| The datagram machine matches ICMP errors | Replaces `observe/rejection.go`. Ruling out answered calls finds the rejected one without a quote. |
| One stage finds idle holes, and the stored page holds them | Replaces three searches. `BenchmarkReadTiles/encode`: 1,503 to 1,945 ns a packet before, 1,515 to 1,838 after, in three alternating runs on a loaded machine. It exposed a bug: a UDP or RaSTA hole across one to four idle tiles was never seen, because the tile before it passed for a copy of itself. |
| A silent chunked body, a hole in a pipeline, a UDP hole with more messages than calls, and a second reply without a later call state both situations | Their captures are equal. |
| An HTTP connection without its SYN and without an idle turn caps its replies at 0.98 | A pipeline that never drains gives the same packets. Doubting every old connection would make healthy traffic unconfident. |
| Each solver window offers the part of a slow body in its own focus | A handler that starts within the body keeps its calls. A uniform start over the whole body had failed (`bug-slow-http-body.md`). |

## Options not taken

| Option | Reason |
|---|---|
| Idle holes from the decoder's replay | It skips the tiles in which only the peer's tap holds the connection, so it cannot tell a hole of both taps. |
| Replace the search for a reply's call by the machines' state | Only `binary` needs that search, and its rules for pools span several connections, which no machine sees. It stays, with sorted lists for its hash table. |
| Derive lost replies only in the ledger | The solver needs them as events of the tile. `observe/losses.go` and `ledger/account.go` therefore both weigh holes. |
| A response that waits in a pipeline is a queued message | Built and removed: the solver already keeps such a response in its trace, and the one failing variant had another cause. |
| A telegram that a disconnection overtakes is discarded | Built and removed: in the one failing variant, the recorder had reordered the two. |
| Estimate the responses in a hole by their size | An underestimate shifts every later pair. The latest possible request corrects itself when the pipeline drains. |

The wire layer did not shrink: it has about 22,000 lines and 54 durations, against targets of 14,000 and 20. These changes added two durations, the write gap and the delay of an ICMP error.

## Wrong guesses

- A FIN right after a call was taken for a half-close. A caller that cancels sends it too, and nginx then closes at once and goes on working. The callee's close must now come later than an immediate answer would.
- A caller that closes within its own message has given up, however early.
- The numbers between a RaSTA request and the next captured PDU were all taken as rejected. If the tap missed the response, they include accepted retransmissions.

## Left

HTTP in a tunnel that is older than 144 s, and binary messages embedded over three tiles, give the packets of ordinary traffic within any bounded history.

Tuned on variants 0 to 4,199 of four corpora of the generator's development executions. No reserved seed was used.
