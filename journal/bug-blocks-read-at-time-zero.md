# An outage stayed `not_indexed` for ever

Found by the measurement of incidents on unused seeds: in 4 of 110 workloads, `incidents` on capture files was partial and lacked whole blocks, as in `switch-interruption` of the random application with seed 104002. `7b392ee0` indexed them all.

**Cause.** `listLateAborts` dates an unsent call by the last captured request before it. Without one, it read the blocks of the time 0. That tile became part of the entry's provenance, whose span then exceeded
its limit. The entry was never current, so each block was stored as stale.

**Wrong guess.** That the new encoding of the symptoms was unreadable, since the log said "unreadable or outdated".

**Fix.** Such a call is skipped. The read could find no block, so it loses nothing. Dating the call by its timer was not built, so a late abort of such a call is still not followed.

Test: `TestLateAbortsAreSearchedOnlyAfterACapturedRequest`. All four workloads were measured again, and have an incident for each fault.
