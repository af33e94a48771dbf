# Repair during the outage of a zone

**Problem.** Repair replaced the copies of a zone after 3 s, filled the other disks and stopped ingest. The surplus stayed until it expired.

| Change | Effect in `zone_outage_test.go`, in virtual time |
|---|---|
| Two copies are enough while a zone of several collectors is down | None of 200 earlier segments is copied. |
| Repair leaves a tenth of each disk, except for a second copy or a drain | After the loss of one of four disks that were 80% full, each keeps 5 to 10% free, and uploads succeed. |
| Surplus copies are deleted | After a zone's return, or a split in halves, all 400 segments have exactly three copies. |

**The wait has no limit.** A timer would only postpone the full disks. The operator knows whether the zone is lost, and `decommission --force` starts the repair. A zone of one collector is repaired as before.

**Who deletes.** The ranking of reads starts with the host's owner, which the catalog can change between the decisions of two holders; each could then count on the other. Deletion uses the plain hash ranking, at the
cost of one more peer read where the owner has lost its copy. A failure or a drain during a deletion makes every collector count again. A sample of 256 segments decides whether a partition is worth a survey.

**Not measured:** the time and the I/O of the deletion on full-sized disks. New segments still get three copies during the outage, so two of three zones fill 1.5 times as fast.
