# A query for failures omitted some (5.8)

**Found by** an independent tester (a model) of queries.

**How it showed.** `--failures --type T` was complete without the aborted or refused calls of type T. `--failures` was complete without an unanswered
`binary` call whose caller had closed the connection first, if the captures ended within 40 s.

**Cause.** An abort is a reply without a type, which failed the filter and yet counted as the answer to its call. A refused connection has no type until
its run is known. After the caller's close, the callee's was ignored.

**Fix.** `--failures` selects an aborted call itself, at its own time, and the summaries of the deltas list it. A connection attempt is selected for any
call type, and discarded if its trace gives it another. After a close by both ends, 1 s of coverage without a reply is proof.

**Tests.** `TestFailuresOfOneTypeIncludeAbortedAndRefusedCalls`, with and without stored records, and `TestCallIsUnansweredOnceBothEndsHaveClosed`.

**Left.** A live cluster still waits 40 s after such a close, with a partial answer, since the reply may come on another connection.
