# A filtered or interrupted tap gave complete answers without a gap (5.7)

**Found by** an independent tester (a model) of the known issues.

| How it showed | Cause | Fix |
|---|---|---|
| With a port filtered on every host, a query by host or component was complete and empty, or complete and later partial. | Only the callers show the sign, and the query did not depend on them. | If a component of the query has no message in the window's last second, up to 8 other hosts are consulted, its peers first (`query/witness.go`). |
| At 8 requests a second, no query saw that filter. | Successes were counted within one tile. | They are counted since the last required call, up to 32 s back. |
| A paused mirror passed for an idle host. | Without an unacknowledged payload, a peer or a timer, the silence was not searched; nor at a low rate, or beyond 10 s. | Steady frames for 2 s are a sign too. If they are of other services, the search reaches 55 s. |
| A filter without SYN, or for payload on busy connections, hid a refused connection. | Only idle connections were a sign. | Connections that start without a handshake are one too. |
| One drop count of a pcapng file turned off the tests for a filter in the whole file (a lead of the bug list). | Any drop excused absent packets. | Only one that is located within a tile does. |
| An exchange that both taps missed on an idle flow, or in a very large hole, left no trace. | Holes are found within two tiles, and up to 4 MiB. | A handler that replies without the call that it always makes first has `possible_loss`. That needs no later packet. |

**Tests.** `internal/engine/query/journey_filter_test.go`. `TestPausedHostsAreNoInterruption` guards the old behaviour. `TestQueryOfASilentComponentAwaitsItsWitness`
shows that a witness which has not flushed is named.

**A mistake in the fix**, found by an independent tester (a model) of the change: five pooled connections that were idle for 12 s and then closed passed for new ones without
a SYN, so an unfiltered tap was `not_understood`. A connection's earlier packets are now searched for 128 s (`TestIdleConnectionsOfAPoolAreNoFilter`). Connections that were
idle for longer, or since before the capture, still gave that partial answer. A filter for SYN keeps the handshake's last acknowledgement, whereas an idle connection resumes with
payload, so a connection that has empty acknowledgements now counts as new only if it starts with one. That filter goes unnoticed if every client sends its request in that acknowledgement.

**Cost.** A query about an idle component depends on up to 8 more hosts. A host whose steady traffic stops with a connection open makes a live answer
partial for 10 s, or 55 s if all its frames stop.

## Datagrams, idle flows and uncaptured time

**Found by** a model, from leads: a matrix of codecs, rates and mirror pauses gave 36 answers with a false `unanswered`.

| How it showed | Cause | Fix |
|---|---|---|
| A mirror pause in steady UDP traffic gave a complete answer, with a false `unanswered`. | Only TCP connections could show an interruption. | So does a jump of the host's own datagram numbers, other than to 0 or 1. |
| A UDP reply that every tap missed on an idle flow left its call `unanswered`. | Idle times were compared only on TCP. | `scanDatagrams` does it for a hole in the callee's own tap. |
| A burst took the reply to a slow nested call and the handler's own reply, and the call of an uncaptured client was `unanswered`. | A burst counted only within 500 ms of the call. | It also does if it holds such a nested reply, and the connection has no later packet. |
| An event that both taps missed on an idle flow left no sign. | Holes were found within two tiles. | On a quiet host, an idle time of up to 8 s with a hole is `possible_loss` of the message that ends it. That awaits no later packet. |
| For seconds after time that was not captured, a filter went unnoticed. So did a filter for payload at one request in 3 s. | Each backward search for a sign ended there. | They pass over it, and a quiet host searches 32 s for an empty segment. |

**Tests.** The four of `query/interruption_test.go` and `TestEventThatEveryTapMissedOnAnIdleFlowIsReported` failed before. `TestFirstCallThatEveryTapMissedIsPossibleLoss` required that the next trace
has no possible loss. It now allows exactly the idle time that holds the missed exchange.

**Cost.** Deltas change. An unanswered UDP call reads its host's packets for the longest activation. A host with only UDP traffic awaits the end of a silence in which the frames of other services stop too.

**A regression**, found by an independent tester (a model): at first, any 2 s of datagrams made live answers await 10 s of the following silence. Datagrams have no close, so that is no longer a sign by itself
(`TestEndOfDatagramsOnAnOtherwiseSilentTapAwaitsNothing`).

**Left.** An event or an optional call that both taps miss on an idle flow leaves no sign on a busy host, or after more than 8 s (an expected failure), nor in the trace that it belongs to. Until
the flow's next packet, "sent and missed" and "never sent" give identical captures, and a complete answer may not change later. So do a reply in a pause without any other application packet, on a flow that never resumes,
and a handler that hangs; 9 of the 36 answers are of that kind. In 3 more, the nested reply is a single datagram that the network may have dropped.
An interruption above 55 s, or above 10 s on a tap that holds only the application's ports, is still named only at its end (`TestInterruptionOfOverAMinuteIsNamedThroughout`, an expected failure).
Until the frames resume, it equals a host that has lost its link. Searching 128 s instead of 55 s passed that test, but was dropped: it exceeds a hold's margin, so a healthy trace on a
tap that had been idle became `partial` 62 s after expired time. A query beside an idle host also read 609 windows instead of 317.

A search of 128 s instead of 8 s was built and dropped. It passed the expected failure, but a UDP flow has no SYN, so every new flow searched that whole time: a healthy trace 45 s after expired
time became `partial`. It also only moves the limit, and still marks a later trace instead of the one that lost the message.
