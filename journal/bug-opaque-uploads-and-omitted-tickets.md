# An upload was aborted, and a first reply was a ticket

Found by an independent tester (a model), who attacked the fixes of the codecs. The release has both.
Each has a row in `TestOpaqueTellsControlDataFromMessages` that was seen to fail without the fix. Processor time was not measured.

## `codecs-postgresql-copy-is-aborted`

36 of 60 blocks of a successful `COPY` were certain aborts. A reply was shared among at most as many calls as it had bytes, and the close aborted the rest.

A reply with fewer bytes than open calls cannot answer each. It now answers the last, and the others are one-way, whatever their size.
An upload with fewer blocks than that still shares its reply, with both outcomes.

## `codecs-tls-resumed-reply-taken-for-ticket`

The first record after a resumption was a certain ticket, but Node's server sends none. Doubting that record always would give up the certain hang of
`connectors-tls-resumed-ticket-hides-hang`, so I did not build that.

The record is now the reply if the client's next call acknowledges it and nothing else. While the server is silent after such a record, its tile waits for that call,
up to `--max-activation`. Still open: a resumed connection to such a server that makes no second call within that time.

## Not fixed: `codecs-persistent-grpc-health-check-makes-partial`

The check of unlisted addresses reads each payload alone, and from the second health check on the path is an index. Exempting every indexed call with an empty request
would hide real calls from an unlisted address in a `complete` answer, so I did not build it. A fix needs the connection's HPACK table, and so a replay of flows that are not routed.
