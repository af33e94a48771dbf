# A restored spool removed acknowledged and held time

Found by an independent tester (a model) of the operator's tools. `170a731` has it too.

- **How it showed.** An agent started on a spool from a backup that was over 5 minutes old, without an uplink, and was restarted. All time since the backup became `not_captured`.
- **Cause.** The first process spooled a final segment at the end of the backup. The second sent it as recovered backlog, without the check for a copied spool. The
  collector ended the epoch there, without looking at its watermark.
- **Fix.** The collector ends an epoch only if the watermarks, gathered as for a takeover, show no later segment. That also covers agents of earlier releases.
- **Test.** `TestFinalSegmentOfARestoredSpoolReleasesNoStoredTime`.

## The first fix stopped ingest

Found by two independent testers (models), of the recent fixes and of the operator's tools.

- **How it showed.** With two collectors down, or one down and another restarted, an agent that had been off for over 5 minutes never had another segment acknowledged.
- **Cause.** Its final segment waited for the silent collectors as a takeover does, and its next epoch waits behind that segment.
- **Fix.** The epoch ends unless a responding collector has later segments. If a silent one could have some, the catalog records the end as unconfirmed. A collector whose watermark
  exceeds such an end claims the unowned time up to it for that epoch again.
- **Test.** `TestEpochEndsWhileCollectorsAreDownAndRegainsWhatTheyHold`.
- **Cost.** Up to 16 records for each host in the catalog. Until a holder returns, the time after a false end reads as `not_captured` instead of `unavailable`.
- **Left.** Time that another epoch has taken meanwhile stays with it. That needs two agents of one host on copies of one spool. A mixed cluster records no unconfirmed end.
