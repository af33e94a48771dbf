# An ordinary event after a timeout splits its trace

**Found by** an independent tester (a model) of the changes (`event-after-timeout-splits-trace`).

**How it showed.** The handler of an event makes a call, always sends an event, and then reports success or failure, as in its profile. After a timeout of 500 ms, a complete answer had three traces,
and the alarm was its own cause. A prompt call followed by a slow one, in place of that event, also split the trace.

**Cause.** The backward search (`infer/lookback.go`) assumed that only a failure or a retry follows a timeout.

**Fix.** From an unexplained message, it also passes a timeout before any other message, if it has found no cause of that message outside the plausible runs. It reads no later tile.

| After the timeout | Interval of requests | Split traces before | With the fix |
|---|--:|--:|--:|
| an event | 3 s | 20 of 20 | 0 |
| two calls | 3 s | 20 of 20 | 0 |
| an event | 37 ms | 54 of 54 | 0 |
| two calls | 37 ms | 53 of 53 | 0 |

**Tests.** `TestEventAfterATimeoutJoinsItsRun` and `TestPromptCallAfterATimeoutJoinsItsRun` failed before.

**Cost.** A new solver revision. A tile with an unexplained message can read more earlier tiles.
