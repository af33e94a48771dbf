# RaSTA: false failures beside a slow channel, a reconnect or crossed retransmissions

**Found by** an independent tester (a model) of the clients (the first two rows), and by `TestRaSTAMessagesDoNotDependOnTheTileGrid`, which simulates both ends of a connection.

| How it showed | Cause | Fix |
|---|---|---|
| With a slow channel, a PDU that one tap missed was `unanswered`, `network_loss` or a lost call, or had a wrong time | The taps were compared with the slow copies, which passed for clock offsets, and for a clock step that cancelled every recovery | Taps are compared without them, and a datagram that the host sent within 2 s is not missed (`observe/slowchannel.go`) |
| A new connection near the old sequence numbers was `not_understood`, had holes, doubled telegrams or lost pairs | Only a jump of 4,096 meant a new connection, and one payload was kept for each number | The connection request and response start it. Its numbers are shifted for all comparisons, and a slow copy from before is known by its timestamp (`decode/rasta_reconnect.go`) |
| With several open commands, a status of healthy traffic had no call | A status whose command preceded the tiles that were read took another's | The history is extended if a status with other fields holds the matching command |
| A status lost its command to a later one that it did not confirm, or that was only captured late | Capture times decided which command is superseded | Only a confirmed command supersedes, at the time that its sequence number shows |
| Telegrams vanished when both sides requested a retransmission | The response had to confirm the request | A response that follows the request counts |
| A false hole after a slow copy, and a doubled telegram before one | One tile too few was searched, and the last PDU of a tile stood for the highest | Both are corrected |

**Tests.** The property test failed in each of its 10 configurations before, as did `TestPDUThatATapMissesIsRecoveredDespiteASlowChannel` and
`TestNewRaSTAConnectionWithANearbySequenceNumberIsNoSilence`. The tester's checker holds for its 42 runs, and for 200 more with slow channels, tap loss, skew and reconnects.

**Measured once** with 500 seeds: 2 of 5,000 conversations differ, both with every fault at once. In both, a status follows that of a command which superseded its own, so it has no call, as documented.

**Cost.** The packets that a collector sends for a RaSTA peer depend on the 2 s before their tile. A status within 2 s after a reconnect reads 2 s before it.
