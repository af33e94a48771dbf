# A window is refused while a UDP callee hangs (open)

**Found by** an independent tester (a model) of the changes (`hung-udp-callee-refuses-window`). `170a731` has it.

**How it showed.** A UDP callee answers nothing for 45 s under 30 calls a second. An idle cluster refuses a window of 1,923 messages after 9 s. Without the hang, it answers in 0.8 s.

**Cause.** `ReplyFinder.FindReply` scans all tiles of the maximum activation for each unanswered call, in `searchReply` and `scanDatagrams`. That was 61% of the tester's CPU profile.

**Attempt.** Caching the result of each long search in its `ReplyFinder` was not enough: the case was still refused after 9 s, with `GOMAXPROCS=2`. The cache was not kept.
Sharing one scan among the calls of a tile and flow has not been tried.

**Test.** `TestUnansweredDatagramsOfOneTileShareOneScan` has the expected failure `hung-udp-callee`. It counts the scans, and does not time the refusal.
