# Message boundaries after coalescing, loss and a wrong length

**Found by** independent testers (models) of the fixes of part 6, and by reading the code. The tests are in `boundary_test.go`.

| How it showed | Cause | Fix |
|---|---|---|
| With two binary messages a segment, a 10 s query on one connection took 0.31 to 0.72 s instead of 0.04 s (one run each). | No segment was an anchor, so each tile reassembled 40 s. | Four tiles whose writes end with a message are an anchor, and tiles that no message crosses are not reassembled. It takes 0.04 s again. |
| A GET after a POST whose head every tap missed had no type. | The end of the body passed for the start of its request line. | Where no message proves the start, a later standard method wins if the target has whitespace, or if it starts a segment after a response. |
| An excessive `Content-Length` covered later responses. | Only requests ended at the next turn. | Responses do too, unless the stream ends or has a status line at the stated length. |
| `%20` in a literal of `path` matched no request. | Only the request was decoded. | The literal is decoded too. |

**Cost.** A long binary message whose writes end with embedded messages in four consecutive tiles yields those messages. A pipelined response whose body
pauses exactly before an embedded status line, at the next request, can end there.

**The property test.** `grid_test.go` takes its truth from what it sent, but had no coalescing, retransmission or loss of single segments. `transport_test.go` adds those for
`binary` and `http1`; RaSTA has no such test. For HTTP with loss (`partial-head`) it showed three bugs, and now passes, once also with 2,500 seeds.

| How it showed | Cause | Fix |
|---|---|---|
| After a request with a partial head, all later responses were shifted. | The bytes after it could hold no other request. | They are a range that may hold any number, or none. |
| After unframed bytes, a start line in two tiles was absent. | Only the first unframed byte could start a head. | So can the latest segment that follows the other direction. |
| `OST /7` was a call of an unknown type. | Any method was accepted. | The end of a standard method starts no request. One sequence number before payload is a hole, and no FIN (`TestRequestWhoseFirstByteEveryTapMissedIsAGap`). |

## Trials on generated captures

| Input | Result |
|---|---|
| A request split after its first byte, of which one tap misses a part | Observed, with a gap. If each tap misses another part, or both miss the second, it is a gap. |
| Both taps miss the first byte | A gap. |
| A binary failure reply without its end | Selected by `--failures` if one tap has it. If neither had, it was not, since a lost message has no type (`lost-tail`). Showing it as an observed step was undone: the scorer requires a gap for a message that no tap holds whole, and reported four violations in signalling `storm` 9806. The gap now keeps the type; see below. |
| A lost SYN-ACK | Right with an ordinary client port. |
| A client port that a component of the client's host lists | The exchange was absent (`listed-client-port`). The SYN or the start lines now decide the roles (`TestClientMayUseAPortThatItsHostLists`). |
| A start line or a response header in two tiles | One reply, with pauses of 0.3 and 2 s. With 17 s the call was `unanswered`; a header may now take `--max-activation`, as a binary message may (`TestResponseWithASlowHeaderIsAReply`). |
| ICMP time exceeded for a SYN | `connection_timeout`, as documented. |

## A failure without its end (`lost-tail`)

**Fix.** The message stays lost, and the solver's input is unchanged, but the event records the failure type of its captured start. `--failures` and `--type` select it, and its gap has
`failure_type`. If its trace has no observed step, the answer is partial. `full` and `storm` with the seeds 9801 and 9806 and 30 hosts have no violation, and the same scores as before.

**Tests.** `TestFailureReplyWhoseEndEveryTapMissedIsSelected` and `TestIncompleteFailureWithoutAnObservedStepMakesTheAnswerPartial`. `TestFailureWithoutItsOpaqueEndIsAFailure` expected a
captured message, which contradicts the rule for gaps; it now expects a lost one with the type.

`search` lists it too, and `--trace` accepts the id of that finding (`TestFailureWhoseEndEveryTapMissedIsAFinding`).

An independent tester (a model) of the change found that `--failures --field` omitted such an event, since a lost message keeps no fields. That answer is now partial
(`TestFieldFilterThatAnIncompleteFailureMayMatchMakesTheAnswerPartial`, which failed before). The tester called the new expectation of `TestFailureWithoutItsOpaqueEndIsAFailure` weaker than the old one. It now requires one event, with the type and identity of the intact message.
