# A lost reply was credited to the wrong call

## A later lost exchange hid an unanswered call

**Found by** an independent tester (a model) of the changes. On UDP it was a regression of the fix of 5.7.

**How it showed.** A call was never answered. The tap missed a whole exchange of its flow 15 s later, and `--failures` and `search` were complete and empty.

**Cause.** The first hole in an idle time of the reply flow became the call's reply, although a hole of the call flow accounted for it. `binary` on TCP had the same mistake.

**Fix.** `removeLostExchanges` (`observe/idle.go`) passes over a hole that holds no more replies than calls were lost with it, if the callee has answered the next call by then. A first version without
that condition gave a slow callee a false `unanswered`. On TCP, both holes must be multiples of the message size; otherwise the length does not give the count, and the call keeps its gap.

**Tests.** `TestLaterLostExchangeHidesNoUnansweredCall` failed before. `TestLostCallOfASlowCalleeExplainsNoLostReply` guards the slow callee.

## One lost call explained two lost replies

**Found by** a model, as a `loss_not_reported` violation of `kilnsim accuracy` (random `storm` 9719, 12 hosts).

**How it showed.** An answered call had the outcome `timeout`, and no gap for its reply.

**Cause.** One hole of calls overlapped two holes of replies. Each of those counted as the reply to the same lost call.

**Fix.** `countUnprovedCalls` subtracts the earlier holes of the reply flow.

**Test.** `TestLostCallExplainsOnlyOneLostReply` failed before.
