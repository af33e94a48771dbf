# One object, or a full archive, stopped all eviction and expiry

Found by independent testers (models) of the operator's tools: `operator-corrupt-s3-object-stops-eviction`, `operations-full-archive-never-expires` and `operator-s3-put-lacks-checksum`.
The known issue *archive* added that the only copy was never verified again.

A store with checksums fails the request for a corrupt object. That counted as an outage, which suspended the verification of every host. Writes and expiry also stopped at the first error,
and expiry waited for a backup that a full archive could not take.

## The fix

- Only a failed listing is an outage. Each host and period is written, verified and expired by itself, and a reader continues with the next object.
- Unreadable time is written again from the collectors, and stays archived meanwhile. The earlier `Revert` dropped a whole period, although the collectors may have lost its segments.
- A scrubber reads each object twice within `--archive-retention`. The clock selects the periods, so it keeps no state. It counts an error, which raises `KilntraceArchiveErrors`, and rewrites what the collectors still have.
- Expiry also follows a refused write of the backup. A round waits while the previous one has no backup, so that the backup gets the freed space.
- Each write has `Content-MD5`. It was tested against SeaweedFS behind a proxy with Amazon's rule, not against Amazon S3.

## What failed

`TestFaultSchedulesLoseNothing` refuted two attempts.

1. A rewrite had the same bytes, and so the same key. After a spurious read error, a damaged write replaced the intact object while another collector evicted its time (seeds 70000 and 70001).
   A rewritten object now has a random item. That also avoids a key with a lasting error.
2. Expiry after *any* failed backup expired a period that was still being written, during 50 s in which the store corrupted every write (seed 70001, 5 of 5 runs). Such a store lacks no space, so only a refused write permits expiry.

Tests: `TestUnreadableObjectAffectsOnlyItsOwnTime`, `TestUndeletableObjectStopsNoOtherExpiry`, `TestScrubber*`, `TestFullArchiveExpiresItsObjects` and `TestS3WriteHasContentMD5`.

Cost, by count: each byte is read from the archive four times instead of twice, and hashed once with MD5. A damaged object stays beside its replacement until its period expires.

## One host's backlog

`operations-import-across-clock-step-stalls-archive`: an import with seven idle years kept its collector in one round for hours. The hosts of a round now take turns, each with its latest two periods
first, and a round leaves the rest to the next once its interval has passed. `archive_lag_seconds` still grows until the backlog is written. That alone failed `TestLongBacklogOfOneHostDelaysNoOther`:
retention verified the periods of one epoch serially, and so more slowly than two writers added them. Each period is now a task of its own. Such an import still costs an object and a catalog entry for each period.
