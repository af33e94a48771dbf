# A call in missing or expired time became a gap

Found by an independent tester (a model) of the core.

- **How it showed.** A partial trace had `capture_loss` gaps at the time of a slow reply, where no tap had lost anything. TCP showed it too.
- **Cause.** The search for the call assumed a loss without a sign if the instant one second before the reply was covered, even if it had met unreadable time.
- **Fix.** It assumes none if the call may lie in time that is transiently missing or expired. A live run had 11 such traces before, and none after.
- **Test.** `TestCallInUnreadableTimeIsNotLost`.
- **Cost.** For 40 s after such time, a real loss without a sign shows as a reply without a call, in a partial answer.

## After a downtime (`downtime-gap`)

Found by an independent tester (a model) of that fix: a restart of 0.6 s gave 7 such gaps.

- **Cause.** `not_captured` time counted only at the one instant.
- **Fix.** No loss is assumed if a downtime follows the latest call with a lower id. The time before the start of a capture counts only if a call with a higher id precedes the reply.
- **Tests.** `TestCallInUnreadableTimeIsNotLost` and `TestReplyAfterADowntimeProvesALossOnlyAfterALowerCallID`.
- **Cost.** If the first call of a caller within 40 s of a downtime is really lost without a sign, or call ids are random, its reply has no call and the answer is partial.
