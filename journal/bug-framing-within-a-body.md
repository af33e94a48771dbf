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
- **Reading further on a sign.** A response that repeats a field of an earlier request lifts the limit of 128 exchanges, so the pipeline is paired from its SYN
  (`TestFastPipelineWhoseResponsesRepeatAFieldKeepsItsPairs`). The tile with the header of a long binary message decodes the later tiles that follow an anchor within it, and is
  `not_understood` if they give an embedded message (`binary_embedded.go`, `TestMessageInSmallSegmentsOfEmbeddedMessagesIsOneMessage`). For a generated message of 3 s, windows
  up to 0.9 s after its header were `partial`; one 1.9 s after it was `complete`, with the embedded messages.

## Left

`grid_test.go` has a test that is expected to fail for each row. If the capture begins, or its retention ends, after the packets in the last column, the two situations give the
same bytes, so no decoder can be right in both. Otherwise they differ only there, at any distance.

| Misread | The healthy traffic with the same packets | They differ only in |
|---|---|---|
| A client keeps two requests open and sends one a second; each takes 1.5 s | A client sends one a second; each takes 0.5 s. In both, every segment acknowledges all earlier ones | The first two requests |
| HTTP within a tunnel | The same exchanges on a plain connection | The upgrade or CONNECT |
| A binary message whose segments each hold a whole embedded message between the same hosts | Those messages, sent on their own | The outer header |

- **An attempt that was undone.** Reading every regular connection back for 40 s or 16,384 exchanges only moves the limit, and a query of 5 s on a healthy connection with 200
  requests a second took 0.51 s instead of 0.12 s (one run each). Reading back to the SYN has no bound, and would make an answer depend on expired time. Doubting every regular connection would doubt each poller.
- **Another attempt at 6.1, also undone.** The embedded messages of a slow write get no answer, so only a connection that is silent in the other direction was framed from its SYN or from 40 s back.
  `TestMessageInSmallSegmentsOfEmbeddedMessagesIsOneMessage` then passed. But a healthy one-way stream of 100 events a second has the same packets, and took 24,800 ns a message
  (one run) instead of 450 to 500 (three runs); a cold query reads 160 tiles instead of 2. A write of over 40 s, and one on a connection with other traffic, stayed wrong.
