# An import hides that a host has no running agent

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After an import, `status` called a dead agent `live`. A host whose only import had expired raised no alert.

**Cause.** The last upload of any epoch counted for the live one, and `agent_registered` counted expired epochs.

**Fix.** If the last epoch is live, only its uploads count. A host of the latest model counts as registered only with unexpired time.

**Tests.** `TestImportDoesNotMakeAStoppedAgentLive`, `TestHostWhoseImportHasExpiredIsNotRegistered`.

**Cost.** None. **Left.** Nothing.
