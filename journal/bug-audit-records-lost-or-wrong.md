# Audit records were lost, never written, or wrong

**Found by** two independent testers (models) of the operator's tools. The tests are in `collector/revocation_test.go`, and each failed before.

**`operator-decommission-drops-audit-records`.** Peers pull the log once a second, and a collector left as soon as its segments were copied: 99 of 176 answered requests were absent in the test.
Before it retires, it now closes its own writer, so that the existing hedge writes its records on peers, and asks the others to copy its files. Two must succeed.
Comparing their lists instead does not work: a peer with a smaller limit and a new peer that has only the latest files look alike. A peer of an earlier release counts as a success, as before.
My first version hung in virtual time, since a second caller now waited for a `sync.Mutex` that is held across a call.

**`operator-audit-omits-denied-uploads`.** Only the guard recorded denials, but two handlers and the check of the origin answer 403 too. One handler around the server now records every 403.
Denials count as equal by certificate and route, no longer by message, since an agent could otherwise fill the log with invented host names.

**`operations-audit-calls-applied-change-failed`.** A closed connection ended the wait for a proposal, but not the proposal: 18 of 57 released holds were recorded as `failed`.
A change now runs without its client's cancellation, for at most 2 minutes. An error after a proposal is recorded with the new outcome `unknown`.

**Open.** A reader can still push old records out with three million queries. A quota for each certificate would have to refuse queries or drop records, and was not tried. A record is on one disk for up to a second.
Deleting the records of the heaviest certificate first was considered, and not built. It needs files for each certificate, and still lets a reader push out the record of its own export.
With a bounded disk and a record for each query, only a refusal prevents that.

## `operator-restore-omits-inherited-audit-log`

**Found by** an independent tester (a model) of the operator's tools. After a second restore, the records of the first cluster were absent if the operator had deleted its backups.
A successor had counted its source's objects as its own copy, and a restore reads only those of clusters with a backup. Each cluster now archives every file of its log.
Recording the sources of the sources would not help if the operator deletes that cluster's `audit/*` too. `TestAuditLogOutlastsTheObjectsOfTheClusterThatWroteIt` failed before.

**Cost.** Each restore writes the log once more, up to 1 GiB.
