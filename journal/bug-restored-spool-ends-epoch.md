# A restored spool removed acknowledged and held time

Found by an independent tester (a model) of the operator's tools. `170a731` has it too.

- **How it showed.** An agent started on a spool from a backup that was over 5 minutes old, without an uplink, and was restarted. All time since the backup became `not_captured`.
- **Cause.** The first process spooled a final segment at the end of the backup. The second sent it as recovered backlog, without the check for a copied spool. The
  collector ended the epoch there, without looking at its watermark.
- **Fix.** The collector ends an epoch only if the watermarks, gathered as for a takeover, show no later segment. That also covers agents of earlier releases.
- **Test.** `TestFinalSegmentOfARestoredSpoolReleasesNoStoredTime`.
- **Cost.** A final segment waits in the spool while two collectors are unreachable.
