# The timeouts of Node's http client were learned as aborts

**Found by** an independent tester (a model) of the clients and connectors, with real Express services: `clients-node-timeout-spans-are-aborts`.

**How it showed.** `request.on('timeout', () => request.destroy())` gives a span with the error "socket hang up". The rule had `on aborted after 103ms`, and each hidden timeout was stated as `aborted`.

**Cause.** Only the error text decided between a timeout and an abort, and Node has one text for a connection that either side closes.

**Fix.** `markExpiredSpans` groups such spans by service, name and address. At least three with equal durations, longer than nine in ten answered calls and with distinct ends, have timed out.

| not built | why |
|---|---|
| The same for every abort text | Refused and expired connection attempts have equal durations too, and do not bound the wait for a reply. |
| An unknown reason for every "socket hang up" | A single crash late in a call would become its timeout. |

A server that closes its connections after a fixed time gives the same client spans, and is now learned as that timeout.

**The same mistake elsewhere.** The reply to a hidden call with the status 500 was a success if no span had an error tag. It is now a failure.

**Tests.** `TestClosedCallsOfEqualDurationHaveTimedOut` and `TestHiddenCallFailsByItsStatusWithoutAnErrorTag` failed before. The script and its control hold. A model must be rebuilt.
