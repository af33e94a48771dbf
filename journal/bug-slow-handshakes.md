# Slow handshakes gave false timeouts, and misdated the calls of other requests (bug 6.5)

**Found by** independent testers (models) of the clients and of the fixes of part 6. Every answer was `complete`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A connection that succeeded after 15 s (9 s with the SYNs of Windows) was a `connection_timeout`. | SYNs were followed only while they were 4.6 s apart. | They are followed for `--max-activation`, like any open call. | `TestConnectionThatSucceedsAfter15SecondsIsNoFailure`, four cases of `TestConnectionThatSucceedsAfterErrorsIsNoFailure` |
| The call of a request that arrived just before a pooled handshake ended was dated at the first SYN, and hid the timeout of the request that had connected. | Only the time after the handshake was evidence. | A message whose field values reached its sender only after the SYN keeps its time (`decode/pool.go`). | `TestCallOnAConnectionThatAnotherRequestOpenedKeepsItsTime`, `TestConnectionThatALaterRequestGetsRemainsATimeout` |
| The same with a single connection that is opened in the background (`background-reconnect-misdates-call`, `late-connect-takes-other-requests-call`; regressions). | The rule needed a write on another connection. | The values count without one, and so does a pause with a possible cause in it. | `TestCallAfterABackgroundConnectKeepsItsTime` |
| A prompt reply after a lost SYN was a `timeout` (`slow-handshake-is-false-timeout`; a regression). | The timeout counted from the SYN. | The event keeps the time of its write. The solver weighs both starts, and `search` follows it. | `TestHandshakeThatOutlastsTheReplyTimeoutIsNoFinding`; `TestFanoutAcceptsAPromptReplyAfterASlowHandshake` fails without the same rule for a fanout |
| A call that had waited for its handshake split its trace or was a `connection_timeout`, if another request arrived just before the write (`waiting-call-is-false-connection-timeout`; a regression of the third fix). | With equally many shared values, the later request got the call. | The earlier one keeps it unless it has been answered (`hasOpenCause`). | `TestOpenRequestKeepsTheCallThatWaitedForItsHandshake`; `TestAnsweredRequestDoesNotGetAnEqualCallAfterItsHandshake` is a control |
| A call without fields after a background reconnect was dated at the first SYN if its sender received heartbeats (`heartbeat-misdates-call-after-reconnect`; a regression of the previous fix). | An event has no reply, so each one was an open cause. | An event must share a value with the call. If it shares none, a request between the handshake and the write gets the call. | `TestEventWithoutSharedValuesIsNoOpenCause` |

**Cost.** A `connection_timeout` is final about 16 s after its first SYN if the last one came at 7 s, and after 34 s if it came at 15 s. Each new outgoing connection tests the port filters of 21 s
instead of 4.6 s, so it depends on that time. On generated files with 333 new connections a second, a query of 5 s took 0.36 s instead of 0.19 s, and one with 150 handshakes in an outage of 25 s
took 2.7 s instead of 0.5 s (one run each).

**Left** (`pooled-handshake`, `TestEqualCallJustBeforeAPooledHandshakeEndsKeepsItsTime`). Two requests with equal values, or none, arrive before the SYN and just before the end of the handshake.
The call on the new connection is dated at the SYN. That is right if the first request has made it, as a hedged or second call, while the later one shares its result. It is wrong if a pool has given the
connection to the later one. Both give the same packets.

**Open**, found by an independent tester (a model) of these fixes, and also in `170a731`. If an event shares no value with its call, another event between the handshake and the write takes that call
(`TestEventAfterAHandshakeDoesNotTakeTheWaitingCall`, an expected failure). Letting only a call displace an earlier event was tried and undone. It passed that test, but dated the call
of an event after a background reconnect at the first SYN (`TestEventAfterABackgroundConnectKeepsItsCall`). Only the rules tell which event causes the call, and the decoder does not depend on them.
