# The time of a lost spool never expired

Found by an independent tester (a model) of the core, by reading.

- **How it showed.** The time between an epoch's last upload and its successor stayed `not_flushed` after all the time around it had expired.
- **Cause.** Only stored or uploaded time could expire.
- **An attempt that was undone.** Undelivered time expired once its epoch had ended and had expired up to it. An independent tester (a model) of that change showed that a returning agent then could not
  deliver its backlog, held time included, while its successor ran: `planClaim` attached a renewal to a claim of the whole open range, which contests the successor.
  The same refusal met an agent that restarted and resent expired segments, also in `170a731`.
- **Fix.** A live epoch that needs only a renewal claims only the renewed range. With that, the undelivered time of an ended, inactive epoch expires once it is older than the retention period,
  and the segment directly before it has expired. That waits until every collector is upgraded, since an earlier one would refuse the renewal. No command has a new field.
- **Tests.** `TestTimeOfALostSpoolExpires`, `TestTimeOfALostSpoolExpiresAfterAPartlyHeldSegment` and `TestReturningAgentDeliversItsBacklogBesideARunningSuccessor` failed before.
  The tester's script passes, also with `--restart` and as its control.
- **Cost.** One catalog command for each batch of such a backlog.
