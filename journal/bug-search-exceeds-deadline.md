# A search exceeded its deadline by 2 s for each model

Found by an independent tester (a model) of the core.

- **How it showed.** One follower lost its large packets, and the window spanned eight publications. Searches on a healthy collector took 22 to 24 s.
- **Cause.** The lists of blocks ignored the end of the build time, and with it the request's deadline. Each model's part waited 2 s for the follower.
- **Fix.** They use the request's context. What is not listed in time is `not_indexed`.
- **Test.** `TestListOfBlocksEndsAtTheDeadlineOfItsSearch` fails without the fix.

**Uncaptured time after the deadline**, found by a model that read the fix. A search polled the watermarks again at its end. After its deadline that failed, so unflushed time, even the future, was `unavailable`.
It now uses the poll from its start. `TestSearchThatPassesItsDeadlineKeepsTheReasonOfUncapturedTime` failed before.
