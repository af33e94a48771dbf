# Blocked flows

**Problem.** After a retransmission timeout, TCP keeps later writes in the socket buffer. The engine took a capture time for the time of the write. On kernel TCP it blamed the
healthy caller for 101 of 106 failures behind a dead host, and for 51 of 56 behind an interrupted link. Both are now 0 (`TestOutagesOnKernelTCPNameTheBlockedCall`).

**Choice.** Package `blocked` derives the intervals from the sender's own packets, without looking ahead. A write during one is a lattice edge without an event, so a tile needs no
later data to state the cause. A caller that still waits when the block ends takes its message from the backlog in the lattice. All other writes are aligned with the backlog at assembly.

| option | result |
|---|---|
| Give a late message a wide uncertainty | Failed before (`bug-queued-calls.md`): the tile of the request stores no run. |
| Solve all tiles of a block as one problem at its end | Not built. It gives nothing for a block that never ends, and the assignment has no stream order. |
| Align first, and solve with the corrected times | Not built. Each solution would depend on earlier solutions, without a bound on a lossy link. |
| List the open blocks in every observation | Not built. Each cold tile would parse the 125 s before it. The solver searches that time only after a symptom. |

## Each change by itself

`kilnsim accuracy --hosts 12 --host-rate 1000 --queries 100`, with the structure, on seed 1 of both applications. No other seed was tuned on. Each figure is a percentage of about 100 failures.

| change | workload | before | after |
|---|---|--:|--:|
| A reset aborts the unsent calls, and the tile of the reset searches their triggers (measured together) | `host-reboot`, signalling and random, `stated-cause` | 97, 70 | 100, 78 |
| Compare the lost peers of both hosts, and follow nested calls and queued replies (measured together) | `switch-interruption` and `link-interruption`, random, `faulty-host` | 74, 90 | 97, 97 |
| At most 0.9 for a message that only its order identifies | `link-interruption`, random, `confident-causes-wrong` | 9.4 | 0 |
| The same | `link-interruption`, signalling and random, `confident-causes` | 44, 53 | 13, 26 |
| A queued message may stay without a run at no cost | `link-interruption`, signalling and random, `stated-cause` | 96, 66 | 99, 79 |

A cost of 2 bits for such a message gave the same there, and 73 instead of 76 in `flapping` of the signalling application.

## Wrong guesses

- That stream order pairs equal messages for certain. One write that a run lacks or invents shifts all later pairs.
- That a wide bound on the duration of a call keeps its run active until the backlog. The bound of its last send has to include the queueing too.

## Open at that time

The exemption of queued messages was lost when a tile was solved again, queued optional events had no parent, and a first message was dated at its SYN.
`backlog-order.md` has their fixes.

## Detailed rules: blocked intervals, as of `5f4e611e`

| `reason` | Evidence |
|---|---|
| `unacknowledged` | The sender retransmitted after at least 100 ms without an acknowledgement. |
| `zero_window` | The receiver advertised no window for at least 100 ms, so its process did not read. |
| `pending_handshake` | A SYN had no answer for at least 100 ms. If the call was then transmitted, that took most of its wait. |
| `refusing` | A gRPC server refused a connection, and has accepted none since. |
| `disconnected` | A flow was blocked, and the sender's own host had lost a larger share of its peers than the receiver's. |
| `unresponsive` | The callee spent most of the time waiting for a call to `host`. |
| `stalled` | Inferred: `component` has delayed at least a fifth of its requests far beyond its profile. The times are those of this request. Without `component`, several fit. |

A call that waited for a blocked nested call, or for a blocked reply, has the interval of that message, or else that of another flow on the same path. Messages of one backlog with equal fields are assigned by their
order, with the probability that this gives, and at most 0.9. It is low where a caller chooses among several blocked receivers, or where timers write too, since no packet
dates such a write. Only the writes of the first 128 s of a block are paired with its backlog. A message that waited at least 20 ms for the congestion window, behind two or more
unacknowledged segments, also has the time of its write, but no `blocked` of its own.
