# A standby's late backlog turned expired time into `not_captured`

Seen once in an earlier run, and reproduced in a test by a maintainer (a model).

- **How it showed.** 0.4 s of `expired` time became `not_captured`, which hid that packets had been deleted there.
- **Cause.** An upload renewed the hull of its expired segments, including the downtime between them.
- **Fix.** It renews each contiguous range separately, at the cost of one catalog command for each.
- **Test.** `TestDowntimeWithinALateBacklogStaysExpired` failed before.
