# 7.6: an unmodeled step had a parent that its sender never received

**Found by** an independent tester (a model), of the engine: `engine-unmodeled-step-under-another-component`.

**How it showed.** An observed call from one component was the child of a call that another component of the host had received, with no hidden step between them.

**Cause.** Where the tiles of a run disagree, `buildRun` put each message that the reconciled path lacks under the run's first step, whoever sent it.

**Fix.** It goes under the trigger only if its sender received that, and otherwise under the latest hidden message to its sender. Without one it is the root of a trace.
An unmodeled failure takes its cause from its own activation.

**Test.** `TestSenderOfAnUnmodeledStepHasReceivedItsParent` (`engine/query`) failed before. The case and its control hold.

**Cost.** A new solver revision. **Left.** The final check still skips links between two observed steps, since an HTTP caller can be a guess on both hosts.
