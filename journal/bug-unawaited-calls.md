# A deadline below the stated timeout made the caller the certain cause

**Found by** the work on [spent deadlines](bug-spent-deadline.md), as the known issue `unawaited-calls`.

**How it showed.** The structure states 300 ms for each call, and the request has a deadline of 200 ms. The callee hangs, and the caller's failure was its own origin: at 0.995, or at 1 if it
also fails by itself in the profile. A reply at the first failure of a stated `fanout: all` was unmodeled, and its trace lacked the other calls.

**Cause.** The wide search lets an unanswered call end by a reply that no tap shows. That path was plausible, so the later search for waits, which has early timeouts, never ran.

**Fix.** Wherever that undetected reply is tried before a failure, so is a deadline of the request, at 1/32, if the request took longer than usual. A call with a late reply, and the early exit of a stated
fanout, get their paths only in the search for waits. That takes no message of another run, and states at most 0.9.

| attempt | result |
|---|---|
| The deadline in every search, at 1/2048 (earlier) | `link-interruption` of the gate fell below its floor. |
| Both paths in every wide search | The gate's random storm (seed 103) lost 2 right causes and gained a wrong confident one. Such a search can take the messages of other runs. |
| **As above** | Seeds 101 and 103 of that storm have their earlier figures. |

**Test.** Six of the seven rows of `TestReplyThatLeavesAStatedCallOpen` failed before. The row with a late reply held already.

**Cost.** None measured. Only runs without a plausible path have the new paths.

One of 10,000 generated wire variants (seed 124720) newly fails. The caller's clock steps back by 135 ms between a call and its reply, and the solver then sees no reply to the next call, which was aborted.
Its caller fails 232 ms later. That call is now stated as a timeout, and was `aborted` before. The variant also states the first call as `unanswered`; why was not traced. No fix was tried.
