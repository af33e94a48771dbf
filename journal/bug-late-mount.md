# A late mount hid archived time, and a mistyped URL passed for a late mount

Leads from a reading of the fix in bug-operator-restore-finds.md. Both were then shown by tests, which failed before.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a late mount and the loss of the cluster, archived time was `unavailable`. | Its objects were below the mount. Only its eviction or the scrubber, days later, would have written them again. | In a marked archive, each process that becomes the leader once lists the periods with unevicted time, and writes what no object's name covers. | `TestObjectsThatALateMountHidesAreWrittenAgainBeforeTheirEviction` |
| A young cluster that restarted with another site's URL wrote to that archive. It takes over that site's backups, and then refuses its own archive. | `isMountedLate` did not compare the URL. | The catalog has the hash of the URL at the attachment. Another URL needs the marker. | `TestArchiveAtAnotherURLIsTakenOverOnlyWithAMarker` |

**Wrong guesses.** By reading, neither deleted data: an eviction reads its objects first, and a cluster deletes only keys with its own id.

**Options**, by reasoning. A full scrub would read the whole archive after every restart. Moving only while the process has seen both locations would refuse a mount that comes with a restart.

**Cost.** An operator who corrects the URL of a restore has to create the marker, as does one whose cluster an earlier version has attached. One listing for each period with unevicted time, once per leader process, in a marked archive.

**What remains.** An eviction that is verified just before the mount, or on a collector that mounts later than the leader and before the move is committed, leaves its only copy below the mount. The scrubber reports it, and the files have to be copied.
