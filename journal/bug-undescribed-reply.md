# A reply of an undescribed type made its call `unanswered`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A `binary` callee answered with a type that protocol.yaml lacks. The call was `unanswered` in a complete answer.

**Cause.** Such a message is an event, since nothing says that it is a reply, and the search for a reply ignored it.

**Fix.** The outline of a tile lists the call ids of its undescribed messages. If a call has no reply, and one of them has its id and its components
reversed, that tile is `not_understood` for the call, with the advice to describe the type. It is not paired, since it may also be a progress event
that precedes the real reply.

**Test.** `TestUndescribedMessageThatMayBeTheReplyIsNamed`.

**Cost.** About 10 bytes of a delta for each call id of the undescribed messages of a tile.
