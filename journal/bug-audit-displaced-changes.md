# A reader could displace the records of changes

Listed as `audit` after bug-audit-records-lost-or-wrong.md. About three million queries filled the log, whose oldest files were then deleted, with the records of revocations and holds.

**Fix.** Changes have their own files, marked in the random suffix of their names, so that earlier releases copy them too. At the size limit, the kind with more bytes loses its oldest file. Denials count as reads, since any client can cause them.

**Options**, by reasoning. Files for each certificate would also protect other readers' records. But a scan holds all files that overlap in time, which could then be the whole log.

**Test.** `TestQueriesOfAReaderDeleteNoRecordOfAnAdministrator` was an expected failure, and now also has denials, and the reverse case. All three failed before.

**Cost.** A second fsync for a batch that has both kinds. Files from before the upgrade have both kinds, and count as reads.

**What remains.** Queries can still displace the records of earlier reads, which only a refusal or an archive prevents.
