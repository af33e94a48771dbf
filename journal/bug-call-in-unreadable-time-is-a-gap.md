# A call in missing or expired time became a gap

Found by an independent tester (a model) of the core.

- **How it showed.** A partial trace had `capture_loss` gaps at the time of a slow reply, where no tap had lost anything. TCP showed it too.
- **Cause.** The search for the call assumed a loss without a sign if the instant one second before the reply was covered, even if it had met unreadable time.
- **Fix.** It assumes none if the call may lie in time that is transiently missing or expired. A live run had 11 such traces before, and none after.
- **Test.** `TestCallInUnreadableTimeIsNotLost`.
- **Cost.** For 40 s after such time, a real loss without a sign shows as a reply without a call, in a partial answer.
- **Open.** An independent tester (a model) of the fix showed the same gap after a short `not_captured` range. It is the test's expected failure; no fix was attempted.
