# Inconsistent answers around a reboot (`reboot-inconsistency`)

**Found by** the accuracy run of `host-reboot`, on the seeds 51001 and 51006. A throwaway program then checked every trace of whole captures, and looked for TCP messages in two traces.

## A message that arrives before and after the reboot was two steps

The host captures a segment and dies before it acknowledges it. The sender repeats it seconds later, and the new kernel resets it. The decoder's search for an earlier copy ended at
uncaptured time, so the repeat was a second message, with a false `capture_loss` at the sender. 100 queries showed 2 such messages; the whole captures of six workloads had 42.

| Option | Doubled messages left | |
|---|--:|---|
| The stitcher drops a run that only resets a message whose sender is joined to an earlier copy | 4 | It needs the sender's tap. |
| The decoder's search passes uncaptured time if the host resets the segment and does not acknowledge it | 0 | Chosen. |

Passing all uncaptured time was not tried: each connection at the start of a capture would search 125 s (`bug-uncaptured-time-costs-work.md`).

**A wrong guess.** With the earlier tiles in its session, the RST aborted each call that was open before the reboot. The search for a reply ends at uncaptured time, so 18 such aborts
of one connection became traces of their own. A close now aborts no call before an uncaptured tile, which can also hold its reply.

## An unexplained connection attempt contradicted its hidden parent

A SYN names no component. The run gave it to the activation of a hidden call, and the stitcher then took the first pair of components that the deployment allows, with another sender.
The query failed `inferred_contradicts_observed`. The receiver of a hidden parent is now the sender of a message that names none.

**Tests**, which failed before: `TestCallThatArrivesBeforeAndAfterARebootIsOneStep`, `TestCallOfAHostWithoutATapThatArrivesBeforeAndAfterARebootIsOneStep`,
`TestUnmodeledMessageWithoutComponentsIsSentByTheReceiverOfItsParent`.

**Afterwards**, the whole captures of `host-reboot` have no violation and no doubled message on the seeds 1, 2 and 101 to 106 of both applications, nor in the two failing workloads.
