# A delayed upload made spooled time read as lost

**Found by** an independent tester (a model) of the core: `core-delayed-upload-calls-spooled-time-lost`.

**How it showed.** After a partition, TCP delivered a request from its start. Until the agent's next upload, its backlog was `unavailable` instead of `not_flushed`.

**Cause.** The report that arrived last replaced all others, on one collector and when those of several were merged. The delayed one showed an empty spool.

**Fix.** An upload that shows an empty spool has the agent's newest segment. Its report is therefore ignored once a later segment has arrived, or the same one as backlog.
That needs nothing new from agents.

**Test.** `TestDelayedUploadDoesNotHideTheBacklog`.

**Left.** A delayed report that shows a backlog still counts until the next upload. It can only overstate the backlog.
