# A hold reported nothing missing for time that was only in a spool

Found by an independent tester (a model) of the core, as a possible loss.

- **How it showed.** With full collector disks, held time read as `not_flushed`, although its hold had listed nothing. Three collectors with a small `--max-disk`
  and kills repeated it for 5 of 12 holds, with time up to 40 s old.
- **No packet was lost.** Once the limit was lifted and the backlog had drained, segments covered all 4,480 held packets of two runs, with three copies and the
  expected packet counts. Nothing expired early or under a hold. The loss of a spool would have lost the time, however.
- **Cause.** `hold` omitted all that a running agent may still deliver, however old, and although the cluster refused it.
- **Fix.** It omits only the time after the agent's latest upload. It waits up to 4 s for the rest, and then lists it. The same run showed it for 0 of 12 holds.
- **Tests.** `TestHoldListsTheBacklogThatARunningAgentDoesNotDeliver`. `TestHoldListsLostTimeWhileABacklogUploads` expected the omission, and now also requires the backlog.
- **Cost.** A hold during a catch-up takes 4 s and exits 3. It is held either way.
- **Expired time that is served again** is the renewal of a segment that its agent sends again.

## An agent that has just stopped

- **How it showed.** On real processes, an agent was cut off for 2 s of traffic and killed. A hold on that time exited 0.
- **Cause.** An agent counted as running for 5 s after its last upload.
- **Fix.** The time after an agent's latest upload is omitted only if that upload arrived after the hold was committed. The same run exits 3, and 8 of 8 holds beside a healthy agent exit 0.
- **Tests.** `TestHoldListsTheTimeAfterTheLastUploadOfAnAgentThatHasJustStopped`, which failed before. The agent of `TestHoldListsDowntimeButNotTheFutureOfALiveAgent` had
  stopped before the hold, which is this bug. It now keeps uploading, and the expected result is the same.
- **Cost.** A hold that reaches the present waits for the next upload of each agent: 0.2 to 0.3 s in place of 0.03 s, and up to 4 s beside one that has just stopped.

## A backlog above the watermark

Found by an independent tester (a model) of the operator's tools.

- **How it showed.** An agent returned with a backlog after over 5 minutes. A hold on its spooled time, or on its downtime, exited 0.
- **Cause.** Such an agent sends its ended epoch oldest first, and nothing live. All time after its latest upload counted as the live edge.
- **Fix.** If an agent uploads backlog, and its newest segment is over 5 s old, only the time after the hold is omitted (`TestHoldListsTheBacklogAboveTheWatermark`, which failed before).
