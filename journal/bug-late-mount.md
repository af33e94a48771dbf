# A late mount hid archived time, and a mistyped URL passed for a late mount

Leads from a reading of the fix in bug-operator-restore-finds.md. Both were then shown by tests, which failed before.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a late mount and the loss of the cluster, archived time was `unavailable`. | Its objects were below the mount. Only its eviction or the scrubber, days later, would have written them again. | In a marked archive, each process that becomes the leader once lists the periods with unevicted time, and writes what no object's name covers. | `TestObjectsThatALateMountHidesAreWrittenAgainBeforeTheirEviction` |
| A young cluster that restarted with another site's URL wrote to that archive. It takes over that site's backups, and then refuses its own archive. | `isMountedLate` did not compare the URL. | The catalog has the hash of the URL at the attachment. Another URL needs the marker. | `TestArchiveAtAnotherURLIsTakenOverOnlyWithAMarker` |

**Wrong guesses.** By reading, neither deleted data: an eviction reads its objects first, and a cluster deletes only keys with its own id.

**Options**, by reasoning. A full scrub would read the whole archive after every restart. Moving only while the process has seen both locations would refuse a mount that comes with a restart.

**Cost.** An operator who corrects the URL of a restore has to create the marker, as does one whose cluster an earlier version has attached. One listing for each period with unevicted time, once per leader process, in a marked archive.

## An eviction that raced the mount

A lead from a reading, which `TestMountDuringTheVerificationOfAnEvictionLosesNothing` then showed: the time was `unavailable`, and the cluster refused the mounted archive.

**Fix.** A verification ends with a second check of the location. The move is now a command of its own, which fails if anything is evicted, and an eviction that was verified before it is void after it
(`TestMoveAndEvictionExcludeEachOther`). That covers a collector that mounts later than the leader. *Keeping the copies until a later check* was rejected by reasoning: the other holders delete theirs once they see the eviction.

**Cost.** One listing for each verification, and two fields under protocol 6.

**What remains.** Time that was evicted before the mount is below it. The cluster then refuses the mounted archive until the operator has copied the files.

## `operator-replaced-archive-stays-empty`

**Found by** an independent tester (a model) of the operator's tools. After an empty archive had replaced a lost one, the errors stopped, but held time was written again only by the scrubber, up to 17 days later.

**Cause and fix.** The rewrite required a restored predecessor, and ran once in each process. It now runs in each round while the archive has the cluster's marker.
`TestEmptyArchiveThatReplacesALostOneGetsWhatTheCollectorsHave` failed before. In such an archive it costs one listing in ten minutes for each period with unevicted time.

## An unmount during a backup

A lead of the same tester. A directory that was unmounted between the listing and the write got a backup, so the mount point passed for the archive. In `TestUnmountDuringABackupDoesNotMakeTheMountPointAnArchive`, all 48 copies were then evicted to it.
The leader now lists the backups again after a write, and deletes its own if the earlier ones are gone. An `outlived` object no longer identifies the archive. It costs one listing for each backup. A crash between the write and that listing still leaves the backup.
