# Under skew or a clock step, messages were misplaced, joined wrongly or doubled (5.5)

**Found by** independent testers (models) of the engine and of the known issues.

| How it showed | Cause | Fix |
|---|---|---|
| With 0.4 to 1.9 s of skew, one tap's miss on a quiet connection became a network loss, and the messages of a mirror pause appeared 1.9 s later in other traces. | Without a common packet in the same tile, the repair assumed 10 ms of skew. | The offset comes from the host's latest traffic with that peer, up to 32 s back (`observe/offset.go`). A message whose acknowledgement the sender holds is never `not_delivered`. |
| Datagrams with an 8-bit sequence number were joined to copies of another wrap. | A lookup compared the header only. | It prefers equal fields, and falls back to the header. |
| After a backward step, a message of an idle flow was in two traces. | Two segments that enclosed it passed for proof of order. | Below 32 segments and without a later packet in both taps, the host's own copy is sought in the past. |
| A period that a backward step wrote twice gave split traces in complete answers. | Nothing named it in files. | It is `not_understood` where a flow falls back three times behind a segment that is over 100 ms earlier. |
| A skew of 60 s between quiet hosts passed for tap loss. | Clocks that no packet had tested counted as agreeing. | The search extends to 512 s, and untested clocks are `clock_skew`. The neighbours clear a pair only if they clear both hosts. |

**Tests.** `internal/engine/query/journey_clock_test.go`. Each test fails on 170a731, except `TestTapLossOfQuietHostsIsNoSkew`, which guards the old behaviour.
`TestMissesOfOneTapChangeNoTrace` draws the codec, the rate, the skew and the misses of one tap; 300 seeds pass.

**Cost.** A host below 1,000 packets a second reads up to 8 s of its own past for each neighbour without traffic in the tile. An exchange that one tap
missed is partial if it is the only one of its hosts in 512 s.

**Left.** Two datagrams with equal sequence numbers, headers and fields are still joined by raw time. A busy host does not search its past for the peers that
a burst may concern, so under skew a whole exchange that it missed on an idle flow is not recovered; nor is one that a quiet host missed over 8 s after their last packet.
`TestEqualDatagramsWithAWrappingSequenceAreJoinedUnderSkew` and `TestExchangeThatItsCallerMissedOnAnIdleFlowKeepsItsTraceUnderSkew` are expected to fail.

For the idle flow, a quiet host without a known offset was made to search 2 s of each neighbour's tap on either side. That passed the test, but was dropped: with 1.9 s of skew, the answer was complete
without the exchange while the peer had flushed 0.6 to 1.5 s beyond it, and complete with it later. Awaiting that time would make every quiet host with an idle neighbour depend on 2 s of later packets.
Within a steady stream of equal datagrams that wraps in 1,024 ms, a skew of 900 ms and one of -124 ms give identical captures. Only the ends of the stream, its jitter or other traffic of the two hosts
tell them apart; a join that uses those was not tried.

`known-19` is open: with half of 600 hosts 2.5 s ahead, a window query on files takes over 10 s on a busy machine, also after the fix in bug-slow-file-query-under-skew.md. A profile on 120 hosts shows no single waste: the failed
lookups take 23% of the time, the skew tests 12%, and the repair and decoding of the tiles that they reach most of the rest. Ending a lookup at the verdict of the skew test was
not built: it saves at most that 23%, and near 2.1 s the two ends would disagree. `TestWideSkewReadsFewMoreTiles` is the expected failure.

**Two regressions**, found by an independent tester (a model) of the change:

- Three datagrams that were resent unchanged after 1 s passed for a backward step. Before that verdict, datagrams that repeat one within the longest activation (at least 16 s) are now left out
  (`TestResentDatagramsAreNoClockStep`).
- Open: a UDP peer that no datagram has reached, and that shares no packet with any tap for 512 s or since the captures began, is `clock_skew` instead of a `network_loss` gap
  (`TestUDPPeerThatNoDatagramHasReachedIsNoSkew`, an expected failure). A peer that receives them all, with a clock that is off by more than the searched time, gives the same
  packets in that time, so the answer stays partial.
  An ICMP error in the sender's tap tells the two apart, and now gives a complete answer (`TestDatagramWithAnICMPErrorIsNoSkew`).

Datagrams that were resent after the longest activation still passed for a step. The period before a step continues the flow's earlier numbers, so datagrams that precede all of
those are now left out too (`TestDatagramsResentAfterTheLongestActivationAreNoClockStep`). That needs a flow which used under a quarter of its sequence numbers in that time, and sent in
its first half. Otherwise the answer stays partial.
