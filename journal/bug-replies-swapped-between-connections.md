# Replies were paired with the calls of another connection (5.4)

**Found by** an independent tester (a model) of the engine.

**How it showed.** With a pool whose connections each number their calls from 1, up to 160 of 200 replies were under another train's call, at confidence 1.

**Cause.** The key of a call had the two components and the id, and no flow.

**Fix.** `Decoder.IsSibling` says whether a call and a reply are on two connections of one pool. Within a tile, a reply takes the call of its own
connection first, and never that of a sibling. The search through earlier tiles takes a sibling's call only after its own connection has passed the id, or
has no call at all, and only if that call has no reply of its own and no two connections share an id nearby. Replies that the callee sends to a listening
port pair as before. The detection of aborts ignores the replies on siblings.

**Tests.** `TestReplyPairsWithTheCallOfItsOwnConnection` (TCP and UDP, within and across tiles) and `TestReplyOnASiblingHidesNoAbort`.
`TestReplyOnAnotherConnectionPairsIfCallIDsAreUnique` passes before and after; it guards the old behaviour.

**Cost.** A program that replies on any connection of a pool takes the slower search for each such reply.
