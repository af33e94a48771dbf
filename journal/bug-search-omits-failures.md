# Bugs 8.4 and 8.5: a search omits failures, or states another cause than `explain`

**Found by** independent testers (models) of the parts query and known issues.

| How it showed | Cause | Fix | Test in `internal/search/index` |
|---|---|---|---|
| No HTTP timeout, stopped request or `--component` match if two components of a host call one service. A refused connection had no type or callee. | The index took components and types only from packets. | `completeRecord` takes them from the run, and the rollup from the other tap's sighting. An end that stays unknown matches each component that it can be. | `TestRunIdentifiesTheComponentThatPacketsLeaveOpen`, `TestPeriodicMessageOfAnOpenSenderStops` |
| `--type` of a wire type was empty. | Clients have no rules, so their requests passed for hidden, and the filter was replaced by `--cause`. | A name always selects its own findings. It adds others only if their origin really is hidden. Clients count as senders. | `TestRequestOfAClientIsNoHiddenType` |
| The stopped heartbeat of a dead host depended on the sign of its skew. | Only the tap with the greater raw time was asked for the silence. | Every tap that has the last message is asked, and the finding is the sender's sighting. | `TestRollupCountsEachFindingOnce` |
| Another request's cause, or no finding, when sequence numbers repeat. | The first sighting within 2 s was taken. | The key includes the datagram digest of `stitch.Probe`, and the nearest sighting is taken, recovered ones included. | `TestChainTakesTheNearestOfEqualSequenceNumbers` |
| A slow chain, or one with a lost reply, ended early and looked resolved. | The rollup read 2 s beyond its block, and a lost reply had no record. | The rollup reads as far as a chain leads. The callee records a lost failure reply under the key of its call. Any other early end is `unresolved`. | `TestChainOfCausesLeavesTheBlock`, `TestChainWithoutTheSendersSightingIsUnresolved` |

Each test failed before the fix. A failure that several receivers captured, from a sender without a tap, now counts once.

**Cost.** The index formats changed. On capture files, a tile is now also solved if it has a late call or a periodic message of an open sender, or a reply that both taps missed.

**Left.** A chain through an event that every tap missed is `unresolved`, although `explain` can often follow it.

## Resets of idle HTTP connections

An independent tester (a model) of the core found that `--kind reset` omitted them: the decoder dropped every signal of a connection without an open request, so that its close ends
no call. Such a reset is now the signal `IdleReset`, which only the search uses. `TestResetOfAnIdleHTTPConnectionIsAFinding` failed before the fix. A site that ends each connection by a reset gets as many findings.

## Timeouts, repeated resets and stale peers

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A reply just above the timeout was a finding, although the trace had the caller accept it (9.4). | The index compared the reply time with the longest timeout; a trace asks the caller's run. | The run decides from half of the shortest timeout on, and for a reply that the caller's tap lacks. Its acceptance, up to twice the timeout, overrules the callee's sighting. | `TestReplyThatTheCallerStillAcceptedIsNoTimeout`; `TestSearchAgreesWithExplain` no longer exempts timeouts |
| One RST gave two findings. | Each captured copy was a sighting. | Resets of one flow at one tap within 100 ms count once. | `TestResetOfAnIdleHTTPConnectionIsAFinding` |
| `--component` omitted a finding with an unidentified end if `peers` was stale (a lead, reproduced). | Only the search consulted `peers`. | The end matches each component that may run on its host, as in `explain`. | `TestComponentFilterIgnoresAStalePeersList` |

**Cost.** The index is computed again. On capture files, a tile is also solved if it has such a slow call or missed reply; the time was not measured.

**Paused callers.** A caller that is stopped from its reply until its timeout can run the timer first, however early the reply was. The index asked the run only from half of the timeout on. It now also asks if the
caller then sends nothing (`mayTimeOut`). Of 80 seeded workloads, 7 omitted a timeout before, and 1 after (`TestEachTimeoutOfACompleteTraceIsAFinding`). That test's first
workload showed a wrong trace instead; see `bug-invented-pause.md`.

**A call that the caller's tap missed.** In that one workload the callee's tap has the call and a timely reply, which the network lost. The caller's entry examined only captured calls. It now examines recovered
ones too, and the rollup lists such a failure at the callee's tap, unless that has its own sighting. That workload and `TestFailedCallThatOnlyTheCalleeCapturedCountsOnce` show it. In 40 seeded workloads
of four scenarios, the findings now equal the failed wire steps of the traces; nothing else in them changed. The format of entries changed. This also fixes `clients-search-omits-timeout-of-missed-call`, of an independent tester (a model) of the clients.

**A timeout that the model lacks.** An independent tester (a model) of the fixes gave the lead. If a mined handler fails before a slow reply, its trace assumes a timeout, but the index asked no run about a call
without one. It now does if the host sent a failure between the call and its reply (`TestTimeoutThatTheModelLacksIsAFinding`, which failed before). That reads the tiles between the two; the time was not measured.
An audit of this file (by a model) showed the same omission if the handler falls back to a success. The run is now also asked if the host sent any reply meanwhile, at least 10 ms and twice the callee's
typical time after the call (`TestUnprofiledTimeoutBeforeAFallbackIsAFinding`, whose case of 100 ms failed before). A first search of `no-structure` on 12 hosts took 0.72 and 0.81 s of user time instead of 0.61 and 0.76 s.
**Left.** The timeout of a call that is answered within 10 ms is omitted, since asking for each would solve every tile of a busy host. After 500 ms or 5 s, the trace itself
stated no timeout (at a confidence of 0.25 after 5 s). Both are expected failures in that test.

**An attempt that was undone** (0551a55). No tile sees both such a call and its fallback, so `reconcileParts` parses the whole run again, and rejects that path for its deviation. Accepting it stated the timeout. But, as
an independent tester (a model) of the change found, it also gave a timeout to 1 to 3% of slow, successful calls, whose two tiles had exchanged equal requests.

**A final reason for time that can arrive.** The browser test of unflushed time showed `not_captured` for a window beyond all captures, although one agent could still deliver it. Only the host with the latest capture
was asked; now every host is (`TestPagesNameUnflushedAndUnavailableTime`, which failed before).

**Leads that were only read.** The two steps of `prepareBlocks` still ignore the deadline. `isCopy` counts a multicast failure once.

**A slow call that its handler does not await.** An independent tester (a model) of the clients found a timeout that only the trace stated (`clients-search-omits-timeout-of-unawaited-call`): the handler replied 4 ms after
a call of 50 ms. The bound of 10 ms now applies to the call's duration, not to the handler's reply. `TestUnprofiledTimeoutBeforeAFallbackIsAFinding` failed before at 5 ms.

**A close after a timeout.** An independent tester (a model) of the clients found that a call which had timed out got the cause `aborted` if its connection closed 18 s later (`clients-search-calls-timeout-aborted`).
The index now asks the caller's run, as a trace does, which solves that tile. `TestCloseAfterATimeoutAddsNoCause` failed before.

**A fallback within twice the usual time (8.4).** The index asks the solver's decisions which calls are irregular, so the bound of twice the callee's time was gone, but nothing tested that.
`TestFallbackWithinTwiceTheUsualServiceTimeIsAFinding` fails on `0770c182` with six omissions. A fallback before the callee's usual time is no finding, and its trace is `unmodeled` at 0.5.
