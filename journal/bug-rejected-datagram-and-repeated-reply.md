# A dead UDP callee blamed its caller, and a repeated reply invented a lost call

**Found by** an independent tester (a model) of the clients: `clients-dead-udp-callee-blames-caller` and `clients-repeated-reply-invents-lost-call`.

| How it showed | Cause | Fix |
|---|---|---|
| An ICMP port unreachable error made the caller fail at once. Its own failure was the cause at confidence 1, and the callee had "received" the call. | The error only ended the search for a reply. The solver never saw it. | It is a connection failure of the call, as for a SYN (`observe/rejection.go`). A caller that ignores it still has a timeout, now without a link that blames the callee. |
| A reply that was sent twice had a lost call as its parent. | Without an open call, a loss without a sign was assumed. | The second reply belongs to the latest captured call with its id, unless successive calls share that id. |

**Tests.** `TestICMPErrorEndsADatagramCall` and `TestRepeatedReplyProvesNoLostCall` failed before. `TestDatagramWithAnICMPErrorIsNoSkew` now expects `host_unreachable` instead of `unanswered`.
Both scripts and their controls hold.

**Cost.** Deltas change.

## Busy flows

**Found by** a model, in an audit of this file. With several datagrams in the 10 ms before an error, the call stayed `unanswered`, and could be split from its trace.

**Fix.** If the receiver then sends nothing on that flow for 250 ms, each error goes to the latest datagram that has none yet, also across the end of a tile.

**Tests.** Each case of `TestICMPErrorsEndTheCallsOfABusyFlow` failed before. `TestTransientICMPErrorEndsNoCallOfABusyFlow` is the control. **Cost.** Deltas change.

**A regression**, found by an independent tester (a model) of the change: with two calls in one round trip, an error went to the later one. An error that quotes 64 bytes of the payload, or all of it,
now goes to that datagram. `TestICMPErrorEndsTheCallThatItQuotes` failed before, and the case and its control hold.

**Left (`udp-resend`).** An error that quotes less can still go to the later call. If the receiver then sends within 250 ms, the call stays `unanswered`
(`TestICMPErrorEndsOneCallOfAFlowThatContinues`, an expected failure).
