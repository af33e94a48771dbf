# A spent deadline made the caller the certain cause

**Found by** an independent tester (a model) of the clients and connectors: `clients-spent-deadline-blames-healthy-hosts`. This entry covers its causes, not its incidents.

**How it showed.** Two successive calls share a deadline of 300 ms. The first takes 270 ms, so the second expires after 30 ms. The gateway's reply was its own origin, at 0.99 for 91 of 92 requests,
and for 92 of 96 with a structure.

**Cause.** A call could time out only after its stated timeout, or after longer than it usually takes. The time that the request had already spent did not count.

**Fix.** `Handler.EstimateDeadline` gives a call that is open at a failure reply a probability of expiring by the request's deadline:

| call | probability |
|---|--:|
| Mined, sent after the handler's usual duration, and the request is overdue | 1/4 |
| Mined, and the request has only taken longer than usual | 1/2048 |
| With a known timeout, sent late by the request's own handler, and the request fails at that timeout | 1/4 |

The timeout of the second call is now the cause of 92 of 92 and 96 of 96 requests (85 and 94 at 0.99). That needs no new model.

| attempt | result |
|---|---|
| The path alone, at 1/2048 | Right causes, but 45 of 92 below 0.8. In the trace that I read, the slow first call was also taken to have timed out. |
| Any stated call of a request that took longer than usual | The gate's storm (random, seeds 101 to 103) had 6 wrong confident causes instead of 1. |
| Only within 1/32 of the stated timeout, and for late calls | 3. |
| **Also only for the calls of the request's own handler** | 1. An enclosing call with an equal timeout fires at the same time. |

The caller's close would be direct evidence, but the solver's events lack it, and `Promise.race` sends none.

**Test.** `TestLastCallUnderASpentDeadlineTimesOut` failed before in all four of its forms.

**Left.** The cause is the expired call, and not the slow one that succeeded. A deadline that expires in a hidden call is not recognized. One that differs from the stated timeout is in
[bug-unawaited-calls.md](bug-unawaited-calls.md).

With the early exits, on eight unused seeds (5101 to 5108, random applications from spans, 12 hosts), stated causes went from 214 to 215 of 241 in `full` and from 360 to 362 of 480 in `host-death`. No confident cause was
wrong, and those of `full` fell from 135 to 128.

**Narrowed later.** A mined call expires under a spent deadline only if the earlier calls used at least half of the elapsed time (`EstimateDeadline`).
Without that, `query.TestOwnFailureTakesNoSuccessfulCallOfAnEqualRequest` failed.

A mined call of a hidden callee no longer expires under it either, like a stated one (`TestSpentDeadlineEndsOnlyACallOfTheHandlerItself`, which failed before). By itself that raised the right causes of
`visible-hang` (random, spans, seed 102059) from 58 to 61. These attempts on `host-reboot` (102053: 53 right causes, and 57 without spent deadlines) were not kept:

| attempt | right causes |
|---|--:|
| No raised probability after a failure of the run | 52 |
| The call must directly follow a reply to a call of any duration, or of 1/8 of the spent time | 53 |
| That call must have taken half of the spent time | 57, but it excludes a deadline that several calls, or a hidden one, have spent |
