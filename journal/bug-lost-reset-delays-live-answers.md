# One lost RST of an idle connection made live answers partial

**Found by** an independent tester (a model) of the fixes (`one-lost-reset-makes-live-answers-partial`). It is a regression of the recovery of a late close (`bug-tap-miss-near-a-close.md`).

**How it showed.** The network lost the RST of an idle keep-alive connection. Answers about that host's healthy requests were `not_flushed` for 40 s.

**Cause.** The repair of the RST's tile waits up to `--max-activation` for the host to use that connection again, and later tiles read that repair.

**Fix.** A late RST is recovered, and awaited, only if the host's tap shows that a call may be open on its connection (`MayHaveOpenCall`).

**Test.** `TestLostResetWithoutAnOpenCallDelaysNoAnswer` failed before. The case and its control hold.

The tester then showed that a whole response over two tiles counted as open (`lost-reset-still-makes-live-answers-partial`). Its header is now read from the earlier tile
(`TestLostResetAfterAResponseOfTwoTilesDelaysNoAnswer`, which failed before).

**Open** (`awaited-reset`, an expected failure in that test). The wait remains if a call is open. A tap that misses the RST and a network that loses it give identical captures until the caller uses the connection again,
and the call is `aborted` only in the first case. Without the recovery, a complete answer had a wrong cause or a false success for good, which is worse than a partial one for `--max-activation`.
