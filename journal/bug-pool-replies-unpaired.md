# Replies on another connection of a pool lost their calls

**Found by** an independent tester (a model) of the engine. A regression from the fix of 5.4.

| How it showed | Cause | Fix |
|---|---|---|
| One retry on another connection made dozens of answered calls `unanswered`. | One shared id proved that the connections number their calls separately. | About half of the calls must share an id. Retries with equal fields, and ids 128 calls apart, do not count. |
| So did 8-bit ids that wrap in under a second. A retry could also lose its own reply. | An earlier call of the reply's connection, which a sibling had answered, counted as open. | If successive calls on different connections have adjacent ids (`hasCommonCounter`), a reply takes the latest use of its id. |
| Near the start of the captures, a reply on a connection without a call lost its call. | Only a SYN after the sibling's call excluded a call from before the captures. | Any SYN in the searched time does, and so does a common counter. |

**Test.** `TestRepliesOnAnyConnectionOfAPoolKeepTheirCalls`.

**Cost.** Only a reply with an open call of its id on a sibling does more work. It may read one more tile on either side of that call.

**At a low rate** three tiles hold too few calls to show a common counter. The last 32 calls within the longest activation then decide, if their ids are in order.
The shortcut for wide ids (`findRecentCall`) also ignored a later use of the id. `TestPoolRepliesKeepTheirCallsWithRetriesAtALowRate` failed before, and
`TestSparsePollsWithSeparateCountersKeepTheirReplies` guards separately numbered connections.

**Within one tile.** If a call, its reply on a sibling, its repetition and a reply on the first connection all lay in one tile with too few calls to show a counter, that reply took the first call,
and the repetition was `unanswered`. The pairing of a tile now leaves such a reply to the search that reads other tiles (`findSameTileCall`). The same test failed before at an interval of 100 ms;
`TestInterleavedPollsWithSeparateCountersKeepTheirReplies` guards separately numbered connections.
