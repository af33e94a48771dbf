# Bug 8.1: a search is complete although data on which it depends has yet to arrive

**Found by** independent testers (models) of the parts history and query.

**How it showed.** Right after a backlog hole, complete searches had other causes and fields than later, or lacked a finding. A live search was complete without a
`stopped` finding that it had seconds later.

**Cause.** Entries and blocks listed all the absent coverage that they had read, but not which findings it affects. So the result clipped it to the window
and the 2 s after it. Naming all of it would have made nearly every search partial, since a block reads 14 s.

**Fix.** A `CoverageDependency` is a missing range with the times and the group of the findings that it can change. An entry records one for each tile, run and search for a reply.
The rollup adds those of an undecided silence, and passes them along chains of causes. A result names the missing ranges of its window, the transient and expired
ones within 2 s on either side, and each influence that affects its window and can pass its filter. This replaces the separate rule for provisional findings.
Time before a host's first capture or after its last ends a search, as in a query; a hole between captures counts.

**Tests.** `TestCompleteSearchDoesNotDependOnAbsentTime`, `TestScanNamesTheUnflushedRangeThatDecidesASilence` and `TestChainOfCausesLeavesTheBlock` failed before the fix.
Two existing tests changed. `TestScanNamesTheUnflushedRangeThatMayHoldAReply` wrote a block by hand; it now rolls one up, and checks filters too.
`TestNoSlotBesideExpiredTimeIsSolved` required that no range ends before the window, which is this bug; it keeps its conditions for the ranges in the window.

**Cost.** The formats of entries and blocks changed, so both are computed again. In the first test, searches are partial for up to 2.8 s after an unflushed range, 2 s after
an expired one and 1.2 s after a hole. On a site with a periodic message slower than 2 s, a live search waits for the entry that holds the next one.

The fix of bug 5.2 searches for a reply that the taps missed for up to 40 s. Together with influences, that left live searches of a lossy site partial for as long. A late datagram
is a finding only if its caller can have a timeout, so other UDP calls have no influence (`TestLostReplyIsAwaitedOnlyIfALateOneWouldBeAFinding`).

At first that exemption included TCP. A model then reproduced a complete search that later gained a `timeout`: a stalled call had taken the hole of another reply, and its caller closed the socket before
the late one came. TCP calls, and those for which the solver may assume a timeout, now keep their influence (`TestSearchAwaitsACallWhoseLostReplyIsUndecided`, which failed before). A search so waits for the
[undecided lost replies](bug-lost-reply-is-awaited.md) of its window. The suspected case, a close by the callee, gave no finding: `abortCalls` skips a call that a hole follows.

## An outdated entry hid a stop

**Found by** an independent tester (a model) of the core (`core-live-search-complete-without-stopped`); `170a731` has it. After one search near the present, the next was complete without a stopped heartbeat.
The stored entry of a later slot still named part of the silence as unflushed. That dropped the finding, while only the entries of the silence could make the result partial. Those entries now alone
decide about its transient ranges (`isCovered`). `TestOutdatedEntryOfALaterSlotHidesNoStop` failed before, and the case holds.
