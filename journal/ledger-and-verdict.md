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

## The caller's run as a witness

**Problem.** The price above was a wrong gap for a captured reply, and the target was still missed. A connection alone cannot tell "A was lost and B stalls" from the reverse.

| Option | Result |
|---|---|
| Let a complete answer change when the late reply arrives | Rejected unbuilt: holds, bundles and the fault checks rely on final answers. |
| Wait whenever the holes lack room for all open calls | Kept only for callers without a run. Alone it awaits the lost reply beside a stall, as the release did. |
| Drop the dependency in the stitcher once the caller has resumed | Rejected unbuilt: the callee's view could still change. |
| End every timed-out call at its timeout | Rejected unbuilt: the late work of a hung callee would leave its trace, and no tap loss causes that wait. |
| Both ledgers ask the caller's run (`ledger.Witness`) | Chosen. The run is assembled as if the first loss held the reply, and its next message bounds the search. |

| Partial answers, on the simulator with Linux-like TCP | `full`, 60 hosts, seed 102 | `storm` (2.1% loss), 12 hosts, seed 7 |
|---|--:|--:|
| Before | 8 of 51 | 25 of 105 |
| With the witness | 8 of 51 | 19 of 105 |
| With lost messages of the run as evidence, and the decoder's holes across idle UDP tiles | 0 of 51 | 12 of 105 |

The two last changes were not measured apart. Random applications of 60 hosts then showed more, so each set of seeds below was measured once, and its failures were then tuned on.

| Seeds | Partial answers | Causes found, and fixed afterwards |
|---|--:|---|
| 50001 to 50008 | 38 of 408 (0 to 14 of 51) | A lost event, or the call that revealed a hole, was a rival for that hole. An idle hole near the start of the captures was dropped. |
| 50011 to 50018 | 6 of 408 (0 to 6) | A call whose reply was partly captured stayed open. |
| 50021 to 50028 | 7 of 408 (0 to 5) | A UDP hole showed only 5 s later (2 answers). The other 5 are undiagnosed: their seed has a type of 6 s whose lost reply was first checked after that, but asking its run after 2 s changed none of them. The target of 1% is missed. |

`full` 50009 and 50010 had 0 of 102 with the first set, and `storm` 7 has 0 of 105 with all fixes. Ignoring a lost event as a rival alone would cut a stalled request of a client without a tap
beside any burst, so the callee's nested calls are the witness there (`MeasureNestedWait`).

**Wrong guesses.**

- The unanswered probes of `full` were taken for network losses. Their replies lay in a hole across one idle tile, which nothing reported.
- A prompt hole with room for every open call was taken as proof (`Missed`). In `long-activations` it once held the reply to a call of 28 s before. It now gives both outcomes unless the run resumes.
- The witness deadlocked with the cached match of a backlog, which assembles runs itself. Such a computation now has no witness.
- A link `replies_to` named the call of a late reply. The alternative that `query.nameCall` adds also works beyond the longest activation, and replaced it (6723b66e has the link).

## Silence is no proof

Of 2,000 generated variants (seeds from 0, fresh programs), most failures were answered calls stated as `unanswered` or `timeout`, since no later packet showed the loss.

| Change | Failing variants |
|---|--:|
| With a timely reply that the run only assumes to be late stated both ways | 152 |
| `IsUnproved`: no packet after the deadline shows how much the callee has sent; and a lone SYN that the callee's tap holds | 74 |
| Silence at both taps; one rule for an unconfirmed reply, whatever the solver chose | 53 |
| No hole can precede a callee's first datagram; a timeout that the model lacks is no evidence | 51 |

Other changes of the engine landed between these runs. Ambiguous verdicts at 0.5% loss rose from 0.4% to 0.8% of these short executions, and are 0.05% in `full`.

## Dependencies on absent time

Three tests had been marked as effects of late retransmissions.

- `TestCompleteSearchDoesNotDependOnAbsentTime`: one profiled outlier of 0.5 s made the search for a distant cause read the extrapolated 10 s of its delay, and any retransmission made
  a tile depend on all unreadable time of two minutes. With only the first fixed, still 0 of 80 searches were complete.
- `TestBackfillReadsEachTileOnce...`: every repeated read lay around the boundary of two blocks, each of which needs those tiles. The product was right.
- `TestReconnectingAgentsCostNoRecordTwice`: the extra write did not recur in 48 runs, so its cause is unknown.

## Cost on files

Against `0770c182`, on `full` 102 (60 hosts, 44 s), three alternating runs on a loaded machine, in processor seconds: a first search of everything 13.1 to 13.4 (9.7 to 10.4), of 2 s 4.7 to 4.9
(3.6 to 3.9), and 50 failure queries 5.7 to 6.0 (4.7 to 5.0). The first search waits 3.3 to 4.0 s (2.2 to 2.6).

Solving is 23% of the processor time of a first search of 60 hosts, and the release solves the tiles with failures too. Skipping tiles by a prediction of the solver's verdict was
therefore not restored.

Tuned on `full` 102, 104 and 105, `random` 103 and 106, `storm` 7, `long-activations` 9, generated variants 0 to 4499, and `random` 50001, 50004, 50007, 50008, 50013 and 50028.
