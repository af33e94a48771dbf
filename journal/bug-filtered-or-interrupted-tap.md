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

**Left.** An event or an optional call that both taps miss on an idle flow still leaves no gap (`TestEventThatEveryTapMissedOnAnIdleFlowIsReported`, an expected
failure). The flow's next packet proves the loss, but every answer near an idle flow would have to wait for that packet, without a bound. For an optional call
behind a common filter, and for a last datagram, "sent and missed" and "never sent" give identical captures. An interruption above 55 s, or above 10 s on a
tap that holds only the application's ports, is still named only at its end.
