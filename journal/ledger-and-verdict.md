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

## Detailed rules: lost messages, as of `5f4e611e`

A hole that the peer cannot fill holds lost messages, whose types and fields are unknown. A reply without a call proves a lost call, unless it repeats the reply to the latest captured call with its id, and no loss is near; it is then a trace of its own.
On UDP, the caller's next datagram is awaited for up to 8 s to decide that, if the two replies differ in type or pass only one tap. Without it, the time since the call is `possible_loss`. The number of other
messages follows from the length of the hole: exactly for UDP, and from the usual message size for TCP.

If no loss is near and the call may lie in time that the capture lacks, its reply starts a trace of a partial answer instead. A later captured call with a lower id rules out a downtime.

A call without a captured reply gets a lost reply in the first of these that exists, and is otherwise `unanswered`:

1. A hole on the flow of the reply, unless that is exactly the replies to calls that were lost too. The hole may lie in an idle time of up to `--max-activation`; for datagrams, the callee's own tap must then have it. If it has more of them than there are calls, the callee may have restarted, and the call has both outcomes.
2. A burst in which every tap missed packets, within 500 ms of the call.
3. A drop that an agent located to less than 250 ms, after which the connection has no packet.
4. If the caller has no tap, a burst that took the reply to a call which the callee made within 50 ms, and after which the connection has no packet.

A captured reply is sought for the longest profiled duration of its call type (at least 500 ms), plus 1.5 s; the caller's run can end that after 2 s. Then:

| Evidence | The search ends | Outcome |
|---|---|---|
| A loss can hold the reply, and the caller's run continues after it | at that message of the run | Answered |
| A loss can hold the reply, and the run still owes its own reply; without a tap of the caller, the callee still awaits a call of its own | when that wait ends | That of the late reply, if there is one |
| A loss can hold the reply, and no run shows either | once the holes have room for the replies to all open calls of the connection | `answered` or `unanswered` |
| The callee's tap lacks a UDP call | 1.5 s after the model's timeout, if it has one | `unanswered`, and `not_delivered` |
| No loss | after `--max-activation` | `unanswered` |

Two outcomes are stated as `outcome_candidates`. A reply after the end of its search is a trace of its own, and names its call as an alternative.

At 0.5% tap loss, 98.3% of the live answers about 60 hosts are complete with 7 s of later captures (90% to 100% on eight random applications), and at most 0.1% of their calls have
several outcomes. The method is `go test ./internal/search -v -run TestLiveAnswersAre -live-workload WORK`, on
`kilnsim simulate --application random --hosts 60 --host-rate 600 --duration 44s` with the seeds 50021 to 50028.

An `unanswered` or `timeout` call also has the candidate `answered` unless a packet rules that out: a later one that shows how much the callee has sent,
calls in three later tiles that it ignores too, or a message with which the caller gives up. A loss before the first captured datagram of a callee leaves no hole.
