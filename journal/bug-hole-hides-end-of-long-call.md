# A hole in a capture hid one end of a long call

A remainder of bug 17.1. An independent tester (a model) of the core found `core-restart-hides-failure-in-late-body`, `core-restart-hides-reset-of-open-call` and `core-slow-search-omits-calls-across-restart`.

**How it showed.** An agent restarted for 1 s while calls of 12 s were open. `complete` answers then stated a failed response as a success, lacked 12 of 12 aborts, or listed 0 of 24 slow calls.

**Cause.** The replay of a connection and the search for a reply's call end at a tile without coverage. An observation named a hole only within 350 ms of its tile, on the argument that "a message without its call shows
that it lacks one" ([the first fix](bug-hole-passes-for-start-of-capture.md)). That is false for an abort, which has no event without its call, and for a response whose end decides its outcome. The search for slow calls ignored the sign.

**Fix.** The two searches report the holes that they reach, and the observation of their tile names them.

- A replay reports the holes in the later tiles that its machine has demanded. It reports those in the earlier tiles if the tile has a close or a reply without its call (`decode/interruption.go`). That holds for every codec.
  Such a hole can add or remove an event, so a selection in the tile depends on it too (`Observation.Awaited`).
- A search for a call that fails reports the holes in the time that it has searched, and in the range of the loss that it assumes.

| Option | Outcome |
|---|---|
| Every stage names a hole | Measured for the first fix: 383 instead of 582 of 1,600 answers stay complete |
| Replay across a hole where the sequence numbers show that it holds no byte | Only for a new `opaque` call; see below. In general, each codec's rules for silence would have to know of holes |
| Name earlier holes only while the machine still demands history | 5 of the 74 wrong answers below remained: a hole of 30 ms held the call, and the replay passed it and found the SYN |
| The two searches name the holes that they reach | Chosen: none remains |

**Tests.** `TestAnswerBesideAHoleInALongCallIsUnchangedOrNamesIt` moves holes of 30 ms and 1 s through a call of 12 s at either tap, for seven endings over HTTP and `binary`, and compares `explain` and `search` with the whole capture.
74 of its 2,940 answers were wrong before. It also requires that a journey 6 s after the call stays complete. `TestTileBesideAHoleInALongCallIsUnchangedOrNamesIt` does the same for the decoder with gRPC and `opaque`; all seven rows
fail without the fix. The three scripts and their controls hold.

**Cost.** The answers are `partial`, although the peer's tap may hold the outcome. An observation is the unit, so the other requests in the 250 ms of such a message are partial too.
In `TestCompleteAnswerBesideAHoleHasTheBytesOfTheWholeCapture`, 776 instead of 780 of 1,724 answers are complete.

**Limit.** A search reports no hole more than the longest activation (40 s by default) before the reply or the close.

**Also checked, once.** The first test with 23 endings (failures, late and absent replies, closes by either side, slow and cut streams, a reset after other calls) had no wrong answer. It took 11 s, so seven were kept.

## Regression: pooled `opaque` calls

An independent tester (a model) of this fix found `batch-hole-makes-pooled-opaque-partial`. After a hole of 1 s, healthy calls of 2 ms on 60 pooled connections were `partial` until each connection had been reused, for up to 40 s.
`opaque` requires history for the first call after any idle time, since an earlier call can be open. The replay ended at the hole with that demand unmet, and so named it.

Such a replay now continues before the hole, if the sequence numbers of both directions show that the connection sent nothing since its previous packet (`findPartBeforeHole`). The machine then has the bytes of the whole capture.
Dropping the demand was rejected without a trial: a call from before the hole can still be open, and changes the pairing of the next reply.

`TestOpaqueCallAfterAHoleNamesItOnlyIfItsConnectionSentBytesInIt` has three silent connections, which fail without the change, and three with bytes in the hole, which must name it.
The hole is still named if the connection sent bytes in it, has no packet within the longest activation before the call, or closes in the call's tile.
