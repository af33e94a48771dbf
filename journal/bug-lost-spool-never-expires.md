# The time of a lost spool never expires

Found by an independent tester (a model) of the core, by reading.

- **How it showed.** The time between an epoch's last upload and its successor stayed `not_flushed` after all the time around it had expired.
- **Cause.** Only stored or uploaded time could expire.
- **An attempt that was undone.** Undelivered time expired once its epoch had ended and had expired up to it. An independent tester (a model) of that change showed that a returning agent then could not
  deliver its backlog, held time included, while its successor ran: `planClaim` attaches a renewal to a claim of the whole open range, which contests the successor. The old bug is only a wrong reason.
- **Open.** The same refusal meets an agent that restarts and resends expired segments, also in `170a731`. The packets stay in its spool. A claim of only the owned range, as in `renewRange`, is left to try.
- **Tests.** `TestTimeOfALostSpoolExpires` is expected to fail. The first half of `TestReturningAgentDeliversItsBacklogBesideARunningSuccessor` fails with the attempt, and its second half is an allowed failure.
