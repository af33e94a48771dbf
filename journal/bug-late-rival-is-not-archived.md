# The late backlog of a rival was not archived until its eviction

An independent tester (a model) of the restore read this in the code. It has no case on real processes.

An open dispute includes time that its rival has yet to deliver. `archiveDisputes` recorded all disputed, archived time as done once a rewrite had returned no error, although the rewrite had found nothing there.
The rival's capture then stayed only on the collectors until its eviction, and for ever under a hold, while its time counted as archived. After the loss of the cluster and `epoch prefer`, it was `unavailable`.

Now a round records only the time that it has read from the archive, and tries the rest again in the next.

`TestLateBacklogOfARivalIsArchivedBeforeItsEviction` fails without the fix, with 1 s of 4 s `unavailable`. Its first three versions passed without it: I had taken the fork for the rival, but the fork takes over
the time above the watermark, so the original epoch is the one that lags.

Cost, counted and not timed: a rival's object is read once more. For a rival's downtime, and time that it never delivers, each round reads the collectors again until the eviction, and downtime adds one catalog command.
