# A collector that resumed from a long pause renewed expired time

Found by an independent tester (a model) of the core.

- **How it showed.** A collector was paused for longer than the retention period. After SIGCONT, expired segments from the start of the pause were served again.
- **Cause.** Abandoned uploads waited in its sockets, and counted as resends with a new time of receipt.
- **Fix.** A collector that has recorded no heartbeat of its own for 10 s refuses uploads and their copies until 1 s after the next.
- **Test.** `TestCollectorTakesNoUploadThatHasWaitedThroughALongPause`, which fails without the fix.
- **Cost.** That collector takes writes 1 s later.
- **Left.** An upload that had passed the check at the instant of the pause can still be stored.
