# The order of a backlog

**Problem.** With blocked flows in place, 1,821 of 2,329 causes were right in the six network scenarios. Of the 508 errors, 198 named an equal message of the same backlog, 177 another origin,
and 132 had the failure in another trace. 246 answers named a wrong host. A comparison of each backlog with the truth showed that the estimated times of the writes were good to about
a millisecond. But callers that still waited took their messages by a uniform guess, and so took those of callers that had timed out.

**Choice.** A backlog is aligned with its writes before its tile is solved, and the lattices and the assembly both use the result.

| option | result |
|---|---|
| Longest common subsequence at assembly (commit `f86b6663`) | Sees only the messages that the lattices have left. It assembles every run of the block, which deadlocked once the search for a reply consulted runs. |
| Align inside the problem of the last tile | Not built. Callers that have timed out are not in it, and a long block would not fit. |
| Read the solutions of the earlier tiles | Not built. On a lossy link each would depend on all earlier ones. |
| Read drafts, which ignore every order, and sum over all alignments | Chosen. A tile without a backlog is its own draft. The dependence has depth one. |

The same backlog replaces the decoder's dating of a first message at its SYN, and its guess whether a pool had given the connection to another request (about 320 lines).

## Each change

`kilnsim simulate --hosts 12 --host-rate 1000 --queries 100`, with the structure. Tuned on seeds 101 and 102 of both applications, and on kernel recordings of seed 7. Changes in one row were
measured together, once, on a loaded machine, and other work on the solver landed between the rows.

| change | workloads | before | after |
|---|---|--:|--:|
| Cache the final version of a block | `host-reboot`, signalling, 102: CPU seconds | 188 | 22 |
| A partial acknowledgement does not end a block; a run without hidden steps dates its queued messages | 13 workloads: wrong hosts | 141 | 103 |
| Alignment from drafts; follow optional unsent calls; an abort has the time of the block's end | 11 workloads: right causes of 1,081 | 835 | 876 |
| | `link-interruption`, random | 64, 56 | 77, 65 |
| | `link-interruption`, signalling | 89, 99 | 87, 95 |
| An unsent call is not stretched towards its abort | `host-reboot`, signalling, 102: wrong hosts | 13 | 0 |
| No dating at the SYN | `field-links`, random, 102: `selected_absent` | 7 | 0 |
| Lattices take queued events; waits for the congestion window | `field-links`, 4 workloads: right causes of 329 | 241 | 246 |
| Recovery ends a block; visit the timeout of an undelivered reply | the same; partial answers | 246; 24 | 250; 0 |
| Drafts without widening | `flapping`, 2 workloads: CPU seconds; right causes | 182; 142 | 122; 140 |
| A retransmission is a timeout although the tap missed the last acknowledgement | kernel, `host-death`, signalling | 70 | 100 |

## Wrong guesses

- That a block should stay open until all its bytes are acknowledged. Over a long recovery the tiles then disagreed, and it stayed open for two minutes.
- That every unknown writer may be absent at 6 bits. An optional event after a timeout costs more than that, so it is 12.
- That a pool's failed attempts should remove its unsent paths. One query of `examples/routes` still exceeded 40 s, so that rule was not kept.

## Open

- Where a caller chooses among two blocked receivers, or a timer writes too, and the messages have no copied field, the captures do not decide. The cause has 0.5 or less, and candidates.
- The overload after a recovery delays hidden steps by far more than any profile. Most failures of that time have a wrong path, at a low confidence.
- A datagram that a slow link loses names its receiver's host, also if that link is the sender's.
- **Pools are slow.** `examples/routes` opens a connection for each call, so an outage of 6 s has 2,000 pending handshakes. Five cold queries from files had not ended after six minutes. With at most
  eight handshakes followed for a write, and no search for a request ahead of a call that waited for the network, one takes 19 s (dead host) or 27 s (interrupted link) on three shared cores.
  Release 0770c182 took 3.7 s for the latter. About 20 tiles are solved at their full budget. Those two recordings were not scored. In one query of each, 12 of 12 and 4 of 6 causes name
  a faulty host; before the attempts of a retry counted together, the first named none.
- A call that a rebooted host aborts unsent can be stated as a timeout of a call to another dead host, above 0.99. The reason was not found.

## Result

Seeds 50001 and 50002, before the last changes for pools, which three of these workloads repeated unchanged. There was no violation. Both wrong ones of 800 confident causes are of `host-reboot`, random, 50001.

| scenario | signalling: right causes | wrong hosts | random: right causes | wrong hosts |
|---|--:|--:|--:|--:|
| `host-death` | 99, 100 | 0, 1 | 96, 80 | 7, 20 |
| `host-reboot` | 98, 98 | 1, 2 | 72, 90 | 22, 8 |
| `link-interruption` | 91, 99 | 11, 1 | 92, 81 | 11, 6 |
| `switch-interruption` | 61, 77 | 14, 0 | 81, 93 | 17, 4 |
| `flapping` | 80, 85 | 0, 7 | 92, 92 | 6, 2 |
| `field-links` | 44 of 46, 42 of 44 | 4, 2 | 88, 90 | 7, 21 |

Each is of 100 failures unless stated. On kernel recordings of signalling, seed 7, 100 causes are right with dead hosts and 88 with interrupted links.
