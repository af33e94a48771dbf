# A RaSTA failure went to a superseded command at confidence 1

**Found by** an independent tester (a model) of the engine. A regression from the rule that equal fields decide.

**How it showed.** A failure that reported the actual value was put under an unanswered command from 7 s earlier, and the command that had failed was `unanswered`.

**Cause.** Equal fields overruled a later command, and only rivals of equal score counted as doubt.

**Fix.** A failure takes a superseded command only if the later command gets a status with its own fields within 2 s (`reviseFailure`). The confidence is at most 0.8
either way, and also whenever a superseded command wins or a failure passes over a later command.

**Test.** The "failure" cases of `TestStatusesOfOpenCommands`. Its case "equal fields, slow" expected certainty for a superseded command, which was the bug.
It expects the same pairs, with the first marked as ambiguous.

**Cost.** A tile with such a status waits for the next 2 s.

**Left.** A late failure of the superseded command gives the same packets if the later command has no status within 2 s. It then goes to the later one, at 0.8.
