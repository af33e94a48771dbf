# A pcapng export commented the datagram of another request

**Found by** an independent tester (a model), on the clients.

**How it showed.** Of two datagrams of one flow with one timestamp, the first got the comments of both.

**Cause.** `findEvidencePacket` compared sequence numbers only for TCP, and only if the addresses were those of `wire`.

**Fix.** It also compares the sequence field of binary and RaSTA datagrams, and does so on translated flows too.

**Tests.** `TestDatagramsWithOneTimestampGetTheirOwnComments` for the binary codec, and `TestSequenceNumberSelectsAmongPacketsWithOneTimestamp` for RaSTA and
translated addresses. Each case of the latter fails without its part of the fix.
