# Violations on the seeds 120001 to 120008

**Found by** the measurement for docs/accuracy.md at `1760aab2`, in 3 of 624 workloads. `9cb19daf` has as many in each. The release `43e9737f`, with its own kilnsim, has the same violations in the same queries.
`failover-datagram` is fixed, and the other two are open. These three seeds have now been studied, and are no longer unused.

| known issue | options of `kilnsim accuracy` | violation | fault of | answer |
|---|---|---|---|---|
| failover-datagram | `--scenarios failover --applications random --seeds 120002 --hosts 18 --queries 100` | `message_in_two_traces` in query 60 | the product | `partial` |
| captured-duplicate | `--scenarios storm --applications random --seeds 120008 --hosts 30` | `selected_absent` in query 110 | the product, and in part the scorer | `complete` |
| unsent-reply | `--scenarios failover --applications signalling --seeds 120003 --hosts 18 --queries 100` | `loss_not_reported` in queries 70, 82 and 84 | the scorer | `complete` |

## failover-datagram

**How it shows.** ctl-012 sends three replies to a service address between 4.006 and 4.017 s. Both its tap and that of the primary hold them. The standby first sends at 4.129 s, in the same tile.
Each reply is two steps, one to the primary and one to the standby. The one in query 60 has a false `capture_loss` gap for each step, both at confidence 1, and its trace dates the switch 0.11 s early.
The other two are in traces that no query of the workload selects, and one of them is split over two traces. The answer is `partial` for the end of the primary's capture at 10 s, which does not name the doubt. Nothing is known to prevent a `complete` one.

**Cause.** `resolveConnection` is right: the peer is the primary, with a handover at 4.129 s. But the tap of ctl-012 misses a datagram of the standby on that flow, at 4.219 s.
`mergeRecovered` in `observe/repair.go` inserts it, and overwrites the `Peer` of the whole connection with that of the recovered segment. `applyHandovers` changes only the events after the handover, so the earlier ones keep the standby.
The code does not depend on the transport, but only UDP was seen.

**Wrong guess.** That the standby's tap held a datagram with an equal `segmentKey`.

**Experiment.** A build that sets `Peer` only if the tap lacks the connection has no violation on this workload, and each of the three replies has the evidence of both taps. It was run on nothing else.
It is probably not enough where a tap misses every segment of one holder in a tile, since `resolveConnection` then sees no handover.

**Fix.** `mergeRecovered` keeps `Peer` only if the flow has a handover in that tile, so every other repair is unchanged. The case without a seen handover was not tried.
`TestRecoveredDatagramOfAStandbyDoublesNoEarlierOne` failed without it. No independent tester has tried this fix.

## captured-duplicate

**How it shows.** The tap of ctl-013 misses a `Request3Failed` at 2.4435 s, but holds its acknowledgement, and a spurious retransmission at 2.4492 s. The query is `--host ctl-013 --failures` from 2.445 to 2.457 s.

**Cause.** The product dates the message at its first arrival, and rightly gives it a `capture_loss` gap. `--host` selects what that tap captured, and the duplicate does not count as a capture. This was read from the answers, and not traced in the code.
The scorer expects the message at the time of the duplicate, which is disputable. But a window from 2.440 to 2.457 s holds both times, and lacks it too.
The sender's `--host`, `--component`, and a query with `--failures` alone select it at 2.4434 s.

## unsent-reply

**How it shows.** A caller resets its connection 0.6 ms after a `CheckSection`. The callee writes its reply at about the time that the RST arrives, and no byte of it leaves the host. The truth marks it `lost` and `not_sent`.

**Cause.** `checkLoss` in `sim/score/violations.go` demands a gap for every lost reply, also for one that was never sent. Both taps hold the call and the RST, and nothing else, as they would if the callee had written nothing.
The product states `unanswered` at 0.5, which agrees with the packets. Its `stall` link to the callee's host, also at 0.5, is not justified by a wait of 0.6 ms. The trace's cause is another step, the abort of the caller.
The scorer should not demand a gap for an unsent reply on a flow that was not blocked. That makes a check weaker, so it needs a second reader, and was not done.

## Tests

`tests/kilnsim/violations_test.go` marks the open ones with `ExpectFailure`. `TestViolationsInAFailover` scores its workload, and fails on another kind of violation or a higher count.
Scoring the storm takes 79 s of processor time, so `TestHostFilterSelectsACapturedDuplicate` simulates it and asks only two queries. The tests take 54 s together.
