# Second reading of changed expectations

A model that wrote none of the changes compared 0770c182 with 058d7b27, and ran nothing. "States both" requires two real situations with equal captures.

## Fault checker

It accepts more histories, but no wrong answer that this reading could construct. Neither commit adds a test.

| Commit | Reading |
|---|---|
| c388d5cd | Time that is `unavailable` for silent collectors marks a watermark, as `not_flushed` does. No tail covers acknowledged data. It trusts the detail without checking that two collectors were impaired. |
| 3e1319ea | It requires the oracle's exact bytes at one instant of the query. That view includes everything acknowledged earlier. |

## Weaker

| Test | Loss |
|---|---|
| TestBackfillReadsEachTileOnce… | Three reads per tile in the first slot, and no total limit; stricter afterwards |
| TestOvertakenDatagram…OrNamed, TestLateCopy…OrNamed | Any partial answer that names a delay passes, although the captures hold the answer |
| TestLossAtOneTapChangesNoOutcomePairingOrFinding | Ignores every possible finding, also over TCP and in intact captures; the reason concerns datagrams |
| search `checkCause` | Accepts a possible finding without a cause |
| `knownMisses` | Seven older accuracy limits are now expected failures |
| TestCloneOfADisconnectedAgent… | Asserts nothing before the original reconnects |
| TestOnlyASuspiciousSilenceAwaitsItsEnd, TestBrowserAgainstCluster (unread) | Seeds changed; the first failure is undiagnosed |

## Other changes

| Test | Verdict |
|---|---|
| TestBestPath | Only renamed; the release expected `deviate` too |
| TestReconnectingAgents…, TestCompleteSearchDoesNotDependOnAbsentTime | Same assertions |
| TestSenderOfAnUnmodeledStep…, TestLostEventProvesNoReply, TestDatagramResent…, TestPendingRanges… | Right answer |
| TestReceiptThatMayLie… | Right answer: the old input's acknowledgement proves the loss |
| TestDatagramThatDiffers…, TestSilenceWithinAChunkedBody…, TestLostRetry…, TestCalleeThatRestarts…, TestMissedReplyAndReset…, TestPeriodicCall…, TestLateClone… | States both |
| TestPipeline… | States both; assumed pairs may be wrong |
| TestSlowCallBesideAHole… | Right with the caller's tap. Otherwise states both, for any number of calls, although the late reply is captured |

## Wire oracle

| Accepted | Verdict |
|---|---|
| Uncertain `not_delivered` | States both, but too broad: any outcome then passes |
| Overlapping missing range | Weaker: any overlap excuses any outcome, even with the reply captured |
| Two outcomes in lossless captures | States both |
| Success of a caller without a tap | Equal captures, but one outcome; healthy traffic must stay confident |
| `aborted` after a lost close | True of the callee; weaker where the caller's tap shows its timeout |
| `clock_skew`, `not_understood` | Legitimate partial answers; the range's extent is unchecked |
| RaSTA reply before a disconnection | Equal captures, but one outcome |
| Not in wire-mutants.md: `endsNearDeadline` | Five outcomes pass within 3 ms plus scheduling lag, even `connection_refused` |

## Expected failures of 0770c182

| Result | Known issues |
|---|---|
| Still marked | translated-upload, backlog-import, awaited-upload, awaited-reset, udp-restart, local-multicast, lost-heartbeats, 4.3, 6.1, 6.6, 7.3, 7.5, 9.4, 10.5 |
| Unmarked; assertion read, right answer | boundary-receipt, udp-resend (resend), 2.5 (compacted removals) |
| Unmarked or replaced; assertion unread | held-lock, withheld-backlog, served-backlog, distant-cause, long-wait-reads, hung-udp-callee, slow-upload, assumed-timeout, half-close, corrupt-segment, queued-calls, missed-syn, missed-original, silent-burst, awaited-reply, undeclared-lock-host, span-deadlines, split-failure, unstated-timeout, udp-resend (ICMP), 5.2, 6.7, 8.4, 8.6 |
| States both | old-disk, unsaved-backlog, idle-udp-retry, udp-skip, missed-reset, silent-standby, local-failover, 6.2 |
| Weaker | overtaken-packet, slow-link-loss |
| cloned-agent | One unmarked; one weaker |
| slow-reply-gap | One right; one states both |
| standby-import | One states both, but still refuses; one marked |
| pooled-handshake | One unmarked; one deleted |
| 2.2 | Test removed in 7c1993ca, which refuses such requests |
| 2.5 (discarded claim) | Replaced by TestEpochWithADiscardedClaimIsNamedAndRestored (unread) |
| 3.4 | One marked; three removed with automatic recovery (82738a7e) |
| 5.5 | Two unmarked; two marked |
| 5.6 | Two unmarked; one states both |
| 5.7 | One unmarked; one marked |
| 6.4 | One unmarked; three state both |

## Not read

The oracle's reply-gap rule; the new simulator samples; the tests wrapped in `RunVirtual`; replacements of the hold, backlog, handshake and catalog tests; most other changes in the 188 test files.

Also removed, with successors unchecked: TestFindHTTPStartSkipsFalseStarts, TestRoundTripSearchIsBoundedOnlyForDatagrams, TestConnectionHashCollisionChangesNoReply, TestLostRepliesOfOneTileShareOneCountOfTheirConnection, TestLostReplyIsAwaitedOnlyIfALateOneWouldBeAFinding, TestOnlyAMinedCallMayHaveAnUnknownTimeout.
