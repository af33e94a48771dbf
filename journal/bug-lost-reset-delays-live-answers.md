# One lost RST of an idle connection made live answers partial

**Found by** an independent tester (a model) of the fixes (`review5-one-lost-reset-makes-live-answers-partial`). It is a regression of the recovery of a late close (`bug-tap-miss-near-a-close.md`).

**How it showed.** The network lost the RST of an idle keep-alive connection. Answers about that host's healthy requests were `not_flushed` for 40 s.

**Cause.** The repair of the RST's tile waits up to `--max-activation` for the host to use that connection again, and later tiles read that repair.

**Fix.** A late RST is recovered, and awaited, only if the host's tap shows that a call may be open on its connection (`MayHaveOpenCall`).

**Test.** `TestLostResetWithoutAnOpenCallDelaysNoAnswer` failed before. The case and its control hold.

**Cost.** The wait remains if a call may be open, since it decides whether that call is `aborted`. An HTTP connection also counts as such if the header of its last response lies in an earlier tile than its end.
