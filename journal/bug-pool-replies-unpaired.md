# Replies on another connection of a pool lost their calls

**Found by** an independent tester (a model) of the engine. A regression from the fix of 5.4.

| How it showed | Cause | Fix |
|---|---|---|
| One retry on another connection made dozens of answered calls `unanswered`. | One shared id proved that the connections number their calls separately. | About half of the calls must share an id. Retries with equal fields, and ids 128 calls apart, do not count. |
| So did 8-bit ids that wrap in under a second. A retry could also lose its own reply. | An earlier call of the reply's connection, which a sibling had answered, counted as open. | If successive calls on different connections have adjacent ids (`hasCommonCounter`), a reply takes the latest use of its id. |
| Near the start of the captures, a reply on a connection without a call lost its call. | Only a SYN after the sibling's call excluded a call from before the captures. | Any SYN in the searched time does, and so does a common counter. |

**Test.** `TestRepliesOnAnyConnectionOfAPoolKeepTheirCalls`.

**Cost.** Only a reply with an open call of its id on a sibling does more work. It may read one more tile on either side of that call.

**Left.** A common counter needs four changes of connection within one to three tiles. Below that rate, if a call is answered on a sibling and then
repeated with its id, a reply can still take the call of its own connection, and the other call is `unanswered`.
`TestPoolRepliesKeepTheirCallsWithRetriesAtALowRate` shows it. Equal fields alone cannot decide: separately numbered connections that poll have them too.
