# A failed or hung gRPC call read as `OK` (bugs 13.1 and 13.2)

Found by an independent tester (a model) of the connectors, with grpc-go and grpcio. Each answer was `complete`, and most wrong causes had confidence 1.

| Case | How it showed | Cause |
|---|---|---|
| `connectors-grpc-failure-after-header-reads-ok` | Every failure after `SetHeader` was `OK` at 0.9999. | Any unary response with a header was `OK`, even without a message. |
| `connectors-grpc-failure-with-message-reads-ok` | The same after Python's `set_code`. | That doubt counted as settled, so nothing was replayed. |
| `connectors-grpc-stream-failure-reads-ok` | 10 of 10 failed streams were `OK` at 0.9, and the caller was the cause at 1. | Only unary calls taught the entry of `OK`, and no cause read the doubt. |
| `connectors-grpc-hung-stream-reads-ok` | A stream that was cancelled at its deadline had a certain `OK`. | `isFeed` held for every cancellation. |
| `connectors-grpc-method-inferred-wrongly` | 14 of 15 `CancelTrain` calls were `GetTrain` at 0.9995. | Omitted fields cost up to 12 bits, which settled the method. |
| `connectors-grpc-missed-ping-hides-abort` | An aborted stream was `unanswered`, without a gap. | The abort was omitted for a hole, and the hole for holding no message. |

The idle watch is in `bug-call-needs-no-reply.md`.

## Statuses

Each unknown entry of the server's table now has an identity, as methods have (`grpc/outcome.go`). An encoder adds no entry that its table holds, so at most one of those in use means `OK`.
An entry's weight is its best evidence times the square of its count. A unary call without a response proves a failure. Content makes success nearly certain. An empty response and a stream are ambiguous,
and no number of them gives odds above 128 to 1, since an outage fails every call. That keeps them unsettled, so the decoder replays the connection's start if it is near, and otherwise 32 calls.
The weights are set by hand, not fitted. They replace `successEntries` and three doubt constants.

| Option | Result |
|---|---|
| Check the payload count only | Not built. It fixes the first case alone. |
| Make the rarer of two entries with content a failure | Not built. A library that puts the application's trailers first would get invented failures, so such a reply stays `OK` with a doubt of up to 0.5. |
| Pass a doubted reply through the solver's loop for lost replies | Not built. It adds states to every run on an old connection. The stitcher already lists an opaque reply as a candidate cause, and now does so for an unsettled `OK`. |
| Compare entries, and state the remaining doubt | Chosen. |

Two leads of the study were real, and the tests show both. A response header whose first field is an unknown entry is a proxy's error, since the status 200 is in the static table.
A small number in an unnamed first trailer no longer makes a response with content a failure; it is `OK` at 0.5.

## Streams

The response header stands for the reply only if the stream outlasts `--max-activation`, or is cancelled while it flows and before its `grpc-timeout` (`grpc/feed.go`). On an old connection the name of that
header is unknown, so the form of its value identifies it. A feed that has been silent for twice its longest pause is marked like an unfinished HTTP body, and so has both outcomes.

## Methods and holes

Omissions can cost one method at most 6 bits more than another, which leaves a doubt of 1.5% and so a replay. A cap on the sum would have made two methods with many omissions tie.
An open call's `ReplyStart` passes over holes that only control frames fit and for which no lost message stands, so the two decisions use one count.

## Tests

All fail on the code before the fix. In `decode`:

- `TestLaterCaptureGivesTheSameGRPCOutcomeOrADoubt`: seeds 0 to 239, with six ways to fail, four shares of failures and a random start. No constant was changed after its first run.
- `TestLaterCaptureOfARealClientGivesTheSameOutcomesOrADoubt`: seven recordings of the cases' real programs, each in 40 variants. It exempts the first 20 ms, in which the start can cut a handshake.
- `TestCancelledGRPCStreamHasNoReplyIfItHangsOrExpires`, `TestMissedPingHidesNoGRPCAbort` and `TestApplicationTrailerIsNoGRPCStatus`.

The six cases hold, and so do their controls.

The study's lead on old streams was real too: one whose method stayed in doubt replayed 160 tiles for each tile. The ids of the other calls now show whether its opening can be within reach
(`TestOldGRPCStreamIsNotReplayedForItsOpening`, at most 8 tiles). A connection with no other call still replays.

## Accuracy and cost

Eight new recordings of `examples/grpc` (seeds 61301 to 61308, not tuned on) give equal counts of right causes before and after, whole and mid-connection with loss: 96.3 to 100% in outages, 97.1 to 100% otherwise, and no
confident wrong one. Seed 61306 misses the test's 99% with 33 of 34, before and after. The example has none of these triggers, so this shows only that nothing else changed.

Nine variants of `BenchmarkGRPC` with their set-up, alternately on a busy machine, took 12.3, 12.2 and 12.2 CPU seconds before, and 10.9, 12.9 and 12.2 after. A fourth pair was discarded, since its timer included another program.

One kind of healthy traffic is on a slower path: a connection whose unary responses are all empty, although their type has fields. It replays 32 calls for each tile, and its start during its first 16,384 calls.
Such replays cost 25 to 39 µs a message instead of 2 to 3, as measured where an ambiguous method causes them. Skipping them would leave an outage with `set_code` as `OK` although the capture names it.

## What remains

A failure that comes with a response that has content is `OK` at 0.9999 if its name is not captured and no other entry is in use within about half a second. A healthy connection gives the same packets.
