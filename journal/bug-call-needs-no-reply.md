# Calls that need no reply were failures (bugs 13.2 and 13.3)

Independent testers (models) of the connectors and of field use found three healthy exchanges that became certain failures:

- `connectors-grpc-idle-watch-is-unanswered`: 12 watches without an event were `unanswered`, and their server a `stalled` incident.
- `connectors-mysql-statement-close-is-timeout`: each `COM_STMT_CLOSE` was a `timeout`, with one byte of the next response as its reply, and again an incident.
- `field-redis-replica-acknowledgements-are-failures`: each `REPLCONF ACK` was `unanswered`.

## Cause

Every call was assumed to have a reply. On the wire, these look exactly like calls to a hung server, so a codec alone cannot decide.

## Options

| Option | Result |
|---|---|
| Drop such bursts in the codec | Not built. The first call to a hung server on a shared connection would vanish too. |
| A flag on the call's event | Not built. For `opaque` the evidence comes with the next request, so the call's tile would await up to 40 s of later tiles. |
| Signals in the tile that has the evidence, and a fact in the verdict | Chosen. |

## Fix

The verdict has the fact `replyOptional` (`verdict/optional.go`): the call is opaque, or a gRPC stream without a deadline, and no rule sends it for a request that then fails or stays open.
Such a call states both outcomes. It is more probably answered, unless it is opaque and its connection closed. A modelled call to a hung server is as certain as before.

My first version doubted every such opaque call. Incidents count no possible failure, so a hung TLS server whose clients have no tap would have had none. A call of over 64 bytes whose connection then ends is therefore certain again.
That version also took a cancelled watch for a probable failure, although a cancellation is its usual end.

`opaque` shared a response among all open calls. If two are open, the first is short, and the server was silent 16 times longer after it than after the second, only the second gets the reply.
The first gets the signal `OneWayCall`, and is answered at 0.99. A stall that ends at a random moment meets that ratio for about one such pair in 17; if a request awaits that call, it is then `unanswered` instead of late.

## Tests

`TestOnlyAGRPCStreamWithoutADeadlineMayStayOpen` and `TestOpaqueTellsControlDataFromMessages` in `decode` fail without the fix, and `TestStreamWithoutAReplyIsACertainFailureOnlyIfARequestAwaitsIt` in `verdict` has the table.
The three cases hold, with their controls.

## Cost

An idle watch and a replica's acknowledgement are still listed by `search`, as `possible`, and open no incident. An unmodeled opaque call that really hangs, and is short or never abandoned, has two candidates instead of one outcome.
The stored signals have two more kinds.
