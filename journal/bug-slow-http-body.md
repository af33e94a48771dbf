# A slow HTTP body split its trace, and passed for a stall of its receiver

**Found by** an independent tester (a model) of the clients and connectors (`slow-request-body-splits-trace`, `stall-within-http-body-blames-receiver`). `170a731` has both.

**How it showed.** nginx reads a whole request before it calls its backend. If the body ended 50 ms after the header, that call and its failure were a trace of their own.
A pause within a body was stated, at 1.000, as a stall of the host that awaited it.

**Cause.** An event had only the time of its header.

**Fix.** A received message also has the delay of its body, up to 250 ms (`decode/http_body.go`). The solver lets the handler start anywhere in that time. A wait of which that delay can be the greater part is no stall.

**Tests.** `TestHandlerStartsAtTheHeaderOrAtTheEndOfTheBody` and `TestReceiverThatAwaitsABodyHasNotStalled` failed before. Both cases and their controls hold.

**Cost.** Eight bytes for each event in memory, and a new format of deltas.

## Bodies of over 250 ms, and streamed uploads

**Found by** a model (`slow-upload`), and by an independent tester (a model) of the changes (`streamed-uploads-get-wrong-parents`, a regression of the fix above).

**How it showed.** A handler that awaited a body for over 250 ms had its calls in another trace. With overlapping equal uploads through a streaming nginx, 197 of 200 calls had a wrong parent or none.

**Cause.** The end of a longer body was unknown. A uniform start within the body discarded the sharp delay from the header to the call.

**Fix.** The decoder follows a request to its end (`findMessageEnd`). A run has three alternative starts: the header, the end of the body, and its first 250 ms.
That alone left 117 of 200 calls wrong behind a buffering nginx, since new headers explained the calls of earlier uploads. A window with a slow body therefore loads the uploads that end in it (`hasSlowBody`).
With a real nginx, 0 of 200 calls are now wrong in either mode for bodies of 20 ms to 2 s, and when buffering for 5 to 20 s.

**Tests.** `TestHandlerStartsAtTheHeaderOrAtTheEndOfTheBody`, `TestSlowUploadsKeepTheirCallsOnABusyHost` and `TestEqualUploadsGetTheirOwnCalls`.

**Cost.** The tile of a request's header is final only once the body has ended, as for a response.

## A stall after a slow body

**Found by** an independent tester (a model) of the changes (`slow-body-removes-stall-link`, a regression of the first fix). A body of 250 ms removed the link of a stall of any length, since it
passed for one that never ended. Requests and responses now have the true delay. `TestStallAfterASlowBodyKeepsItsLink` shows it. A process that stalls before the body has ended still gets no link.

## Trailers, and what is left

An independent tester (a model) of these changes found that a chunked upload with a trailer still split its trace. Its end is now recognized (a case of `TestSlowUploadsKeepTheirCallsOnABusyHost`, which failed before).

**Left** (`slow-upload`). A handler that calls between the first 250 ms and the end of a body still splits its trace (`TestHandlerStartsWithinASlowBody`).
**Left** (`awaited-upload`). While an upload is in progress, the live answers about other requests near its header are partial, for up to 40 s
(`TestUploadInProgressLeavesOtherRequestsComplete`). `170a731` answered those at once.

An independent tester (a model) of these changes found that a chunk which ends with a line then passed for the end of a hung upload. A trailer must now follow the last chunk
(`TestChunkThatEndsWithALineEndsNoUpload`, which failed before).

## A loss near the end of an upload

The tester of the trailers also found that the trace split if a retransmission followed the last chunk, or if the only tap missed the last segment. `findMessageEnd` took that retransmission for more of the body, and
ignored the acknowledgement. A segment below the end now moves that end until it is acknowledged, and the ACK of a whole `Content-Length` request dates a missed end.
`TestUploadWithALossNearItsEndKeepsItsCall` failed before. A missed last chunk, or a missed end whose ACK follows the handler's call, still leaves no time for the end.

An independent tester (a model) of this change found two more splits. A tail loss probe moved the end, and a hole in the first 500 ms of a body ended it although it was filled later. Only earlier bytes now move the end,
and an unacknowledged hole is awaited. Both are cases of that test, and failed before.

## Two attempts that were undone

- `slow-upload`: the uncertain start spanned the whole body, and a window loaded every located upload that was in progress. `TestHandlerStartsWithinASlowBody` still failed.
- `awaited-upload`: the end of a body was awaited for only 2 s. The other request was then complete, but bodies of 3 s split their traces again in complete answers (400 traces for 200 requests).
  A wrong answer is worse than a late one. The solver weighs the upload against the other requests of its tile, so their answers depend on its end.

## A missed end, and a start within a pause (`slow-upload`)

On an idle host both cases were right already, since the widest search accepts any wait. Among 100 other requests a second, 8 of 20 cases split their traces.

| Cause | Fix | Test, which failed before |
|---|---|---|
| Without a captured end, a body counted as lasting 250 ms, unless it had a length and a prompt acknowledgement. | The first acknowledgement of the missed bytes dates the end, even if that is the response (`boundUploadEnd`). | `TestUploadWhoseEndEveryTapMissedKeepsItsCall` |
| A wrong guess: the search did not find the upload. It did, but a run that had started within the body had to reply within its usual delay. | A run may wait for the end of the body before its reply (`lattice/body.go`). | `TestHandlerStartsWithinAPauseOfASlowBody` |

## A timeout within a body that still arrives

**Found by** an independent tester (a model) of the clients and connectors (`clients-timeout-in-slow-body-reads-success`).

**How it showed.** A caller closed at its deadline of 300 ms, after 1,500 of 5,000 bytes, and replied 500. Its call read `Success`, the caller was the cause, and 30 such failures gave no incident.

**Cause.** Only 100 ms of silence before the close showed a timeout. The body that never ended counted as lasting 250 ms, so a later failure seemed to follow its end.

**Fix.** An abandoned body lasts until its caller has reacted to the close, so the rule for a failure within a body applies (`findAbandonment`). That needs a failure reply, so it misses a caller with a fallback.
A caller that has read everything for 100 ms, and then sends a FIN within a body that is no feed, therefore gives `unanswered` at 0.9 (`hasAwaitedBody`).
Taking every late close for a timeout was not built: a caller that leaves a body unread, or ends a feed, is healthy.

**Test.** `TestCallerThatClosesWithinAnArrivingBody`; five of its cases failed before. The case holds. **Cost.** A caller that needs only the first part of a slow body reads as `unanswered`, with `answered` at 0.1.

## A caller that reads only the start of a slow body

**Found by** an independent tester (a model) of the engine (`engine-partial-body-read-is-failure`), as a regression of the fix above.

**How it showed.** A healthy caller read 1,000 of 5,000 bytes, closed and replied 200. All 250 successful traces had the cause `unanswered` at 0.9.

**Cause.** The dissector chose between a timeout and a partial read, although both give the same packets. The cost stated above was a wrong answer on healthy traffic.

**Fix.** The dissector keeps the reply and marks it `IsBodyUnfinished`, and the verdict decides by the caller's run and the profile:

| The caller | Verdict |
|---|---|
| fails at the close, and no earlier than the profile's timeout, if that has one | `timeout` (`failsWithinBody`, as before) |
| closes at the profile's timeout, has sent nothing since the header, and does not fail | `timeout` at 0.9, `answered` at 0.1 (`bodyClosedAtTimeout`) |
| continues without a failure at another time | answered; the time in which it can resume now includes the body |
| fails earlier, or has no known run | `answered` at 0.9, `unanswered` at 0.1 |

**Test.** `TestCallerThatClosesWithinAnArrivingBody`: its three cases of a partial read failed before. Its case `fallback` expected a timeout under a profile without one,
where the captures and the profile equal those of a partial read. It now has a timeout of 300 ms, and also checks that both outcomes are stated. Both testers' scripts hold.

**Cost.** A timeout within an arriving body reads as a success if the caller has a fallback and the profile lacks that timeout.
A partial read of 900 ms under a profile with a timeout of 300 ms has no failure, but a trace confidence of 0.97.

## Rejected bodies, and partial readers without a tap (`partial-body`)

An independent tester (a model) of the last fix found two regressions against `7b392ee0`, whose scripts are in `tests/cases`. Under a model from spans, a gateway that rejects a fifth of the bodies itself makes its healthy callee `slow` at 0.95, and every partial read by a client without a tap is listed as a failure.

| Cause | Fix | Test, which failed before |
|---|---|---|
| Without a known timeout, any failure over 50 ms after the call showed one, although the profiled calls took 190 ms and succeeded. | The failure must be overdue, as for every other timeout that the solver assumes. An earlier one gives `answered` at 0.9 and `unanswered` at 0.1, which is no symptom of an incident. | `TestFailureWithinABodyIsATimeoutOnlyIfTheCallIsOverdue` |
| The callee's view could not tell a close within a body that it still sends from one after its own pause, and listed both. | The sent reply has the time of such a close. Unless that is a known timeout, the verdict is `answered` at 0.99 and `unanswered` at 0.01. | `TestPartialReadByACallerWithoutATapIsNoFailure` |

Both scripts hold. The 0.01 is a prior, and was not measured: a timeout of a client without a tap gives the same packets. Stating a certain success there was not built for that reason.

**Cost.** Such a client's timeout within a steadily arriving body is in its trace as a candidate, but is not selected as a failure; `43e9737f` did not state it at all.
A real timeout below three times the profiled median reads as its caller's own failure, with the candidate.
