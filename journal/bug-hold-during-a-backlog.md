# A hold succeeded on lost time while a backlog was uploaded

**Found by** an independent tester (a model) from reading the code, and on real processes by two more, of the core and of the operator's tools.

**How it showed.** While an agent uploaded a backlog, `hold` exited 0 for acknowledged time of that host which no collector held, and queries called it `not_flushed`.

**Cause.** After a backlog upload, all of the epoch counted as pending, as for an import. Otherwise all time from the oldest pending segment did, including the live
segments that had been acknowledged since the outage.

**Fix.** The first collector adds the start of a live agent's backlog upload to its report, so the report bounds the pending time. The agent also reports up to eight ranges after its oldest
pending segment that it has delivered.

**Tests.** `TestHoldListsLostTimeWhileABacklogUploads`, `TestLeaseListsTheDeliveredTimeAfterItsBacklog`.

**Cost.** An optional field in the upload header, and 8 bytes of the agent's memory for each pending segment.

**Left.** An agent of an earlier release reports too little, and keeps the earlier behaviour.

**Postponed segments.** An independent tester (a model) of the fix read that the agent reported an unreadable spool segment as delivered. It no longer does (`TestPostponedSegmentsAreNotDelivered`, which failed before).
