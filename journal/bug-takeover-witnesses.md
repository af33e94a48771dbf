# Bug 2.3: a takeover discards acknowledged segments

**Found by** an independent tester (a model) of the part partition.

**How it showed.** With one holder cut off and the other replaced or expired, a second agent took acknowledged time.

**Cause.** A takeover counted silent members of the present roster, and took every responder for a witness of what was acknowledged.

**Fix.** After its start and after each departure without a drain, a collector copies the watermarks of every other. A takeover tolerates a silent collector only if each responder
that may have an old disk has copied its watermarks, and one has done so since the last departure. It uses the copies too. A member does not expire from the roster while another is down,
and takes no upload once a heartbeat shows a departure that it has missed.
Waiting for repair was considered, but its end says nothing about a restored disk.

**Tests.** `TestTakeoverWaitsForTheLastHolderOfAnAcknowledgedSegment` (empty disk, old disk, forced removal), `TestTakeoverToleratesOneCollectorThatStopsAfterAReplacement`,
`TestCollectorThatHasLeftAcknowledgesNothing`, `TestMembersThatAreDownTogetherStayInTheRoster`. `TestTakeoverChangesNoRangeThatWasRead` now waits for the copies before it makes its only copy: made earlier, that copy cannot be told from one
that a restarted disk has forgotten, and the takeover rightly leaves it.

**Cost.** With one collector down, a restart or a departure of another blocks takeovers until it returns, expires or is removed with `--force`. The new agent spools meanwhile.
Two collectors that are down for good stay in the roster until `--force`.

**The reason in that state.** A query named the silent collector's segments `not_flushed`. The responders see the same whether the lost disk had acknowledged that time or the
agent never sent it, so the answer now says just that: `unavailable`, since the silent collector may hold the only copy. This applies above the watermark of an agent that is not running,
while one collector is silent and another has not copied its watermarks since the last departure. Otherwise the copied watermark bounds it.
`TestAcknowledgedTimeOnASilentCollectorIsUnavailable` now waits until its agent no longer counts as running, since the next upload of a running one raises the watermark.

**An old disk.** If the second holder returned with an old disk under its own id, the reason was still `not_flushed`. A collector that refused the third copy knows how far the agent has sent. That time is now
`unavailable` while one collector is silent, if another has restarted since. Nothing is taken over or expired meanwhile (`TestOldDiskAfterADepartureLosesNoAcknowledgedTime`, which failed before).

**Left** (`old-disk`). If no responder received the write, their state equals that after an ordinary restart beside an agent that sent nothing, where `not_flushed` is true
(`TestTimeThatOnlyAnOldDiskAndASilentCollectorReceivedIsUnavailable`, an expected failure). The poll of the watermarks uses only the writes that its own collector received.

**A regression**, found by an independent tester (a model) of the fix. After any past departure, one restarted collector beside a silent one made all unsent and future time `unavailable`, since the
weakest bound counted. Each collector's copied watermarks are a bound by themselves, so the least now counts (`TestUnsentTimeIsNotFlushedIfOneCollectorHasCopiedTheWatermarks`, which failed before).

**Both causes are stated** (`old-disk`, `unsaved-backlog`). Neither state can be resolved by the collectors that respond, so the reason stays and its detail names the other cause: `not_flushed` of a stopped
agent while a collector is down, and `unavailable` within 5 s below a watermark whose report a crash has lost. Changing the first reason was rejected, since that is the regression above.
