# An agent on a full disk left empty files

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An agent that started on a full disk created four empty spool files a second, until the file system had no inode left.

**Cause.** A failed first write to a spool file truncated it but kept it. Until one write succeeds, each attempt starts a new epoch, and so has a new file name.
`fileutil.WriteFile` likewise kept its temporary file, once for each segment under `rejected/`.

**Fix.** Both remove the file after the error.

**Tests.** `TestFailedAppendLeavesNoEmptyFile`, `TestFailedWriteLeavesNoTemporaryFile`.

**Cost.** None. A start removes the empty spool files of an earlier release.
