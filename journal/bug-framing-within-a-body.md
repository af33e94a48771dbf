# Framing started within a body, and pipelined responses shifted (bugs 6.1, 6.2)

Found by an independent tester (a model) of the engine, by one of field inputs, and (a split method) by one of the clients.

- **How it showed.** HTTP text in a slow body became calls and failures, or hid real ones. A journal of binary messages across a tile boundary became 659 alarms.
  With requests pipelined every 400 ms and answered after 1.1 s, every response went to a later request. All answers were `complete`.
- **Cause.** A tile was framed from the first bytes of an earlier tile that resembled a message, and paired from wherever that range began.
- **Fix, HTTP** (`http_history.go`). The range grows until its start is known: the SYN, or four turns whose responses are prompt and whose pauses are irregular.
  Alternation alone proves nothing, since a client with several open requests alternates too, and a periodic one can even seem prompt. Otherwise it grows to 128 turns
  (further if pipelining shows) or 40 s. If it then has no turn, a message starts only where the other side has sent something. The request's method now decides whether a
  response has a body, nothing after an upgrade or a CONNECT is framed, and a response that crosses its request answers it.
- **Fix, binary** (`binary_boundary.go`). Embedded headers are valid, so only segment sizes are evidence. Framing starts in the nearest tile in which a message fills its
  segments exactly or ends with a short one, or else a longest message back. The direct path checks the previous tile with payload in the same way.
- **A mistake in the fix.** The rule for a crossing response counted from the SYN, and shifted responses if the tap had missed the first request. A seeded test with tap loss
  found it; it is now `TestMissedMessagesShiftNoResponse`. Fuzzing found two connections that were not marked as needing their history.
- **Tests.** `grid_test.go` generates seeded connections, decodes each at four positions against the grid, and compares with what was sent. The field inputs are in `field_test.go`.
- **Cost.** `BenchmarkHTTP` with 200 requests a connection takes 3.7 to 5.3 µs a message instead of 1.0 to 1.1 (two runs each, on a busy machine); for binary decoding the change was within the
  noise of those runs. Each binary tile reads the headers of its predecessor once more. An HTTP connection with regular traffic is reassembled from up to 128 exchanges for each tile.
- **What the history does show.** Without a SYN or a quiet state, a response is ambiguous (confidence 0.8) if requests were pipelined and no long pause followed, or if it repeats a field of an earlier
  request instead of its own (`http_ambiguity.go`, `TestOldPipelineThatShowsInItsHistoryHasNoCertainWrongPair`; the control is `TestOldConnectionThatDrainsHasNoAmbiguousPair`). A tile whose binary headers
  all name components of other hosts is no anchor (`TestEmbeddedMessagesOfOtherComponentsStartNoFraming`), so a relay of such messages surveys up to 40 s for each tile.
- **Left.** A bounded history cannot be exact; [protocols](../docs/protocols.md#limits) has the bounds. A pipeline of constant depth that is older than the history gives the same packets,
  within it, as a connection without pipelining. So do HTTP in an older tunnel, and a binary message that is written over three tiles in small segments of whole embedded messages.
  `grid_test.go` has all three as tests that are expected to fail.
