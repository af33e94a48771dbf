# Repair in a full centre waited for the next seal

**Found by** a rerun of `storage-repair-leaves-centre-without-copy`, which failed now and then, also on `7b392ee0`.

**Cause.** Once both disks of the centre were full, `FreeZoneSpace` skipped the partitions without a seal time. The active one is sealed once in each margin of the retention, which is ten minutes by default.
It also ran only in a step of the retention, once a minute, and may need several rounds: each stops at the first spare space.

| `--retention` | runs that stalled | outcome |
|---|--:|---|
| default | 2 of 11 | 96 and 120 segments lacked that centre's copy after 100 s |
| 3m | 4 of 12 | none did just after the first seal, at 45 s |

**Fix.** It checks every partition, and seals the active one if that has duplicates. The goroutine of the retention also calls it every 250 ms between its steps, or 5 s after a failure.
A partition without duplicates is checked again only when it has grown. A partition that fails no longer ends the pass.

**Options**, by reasoning. Sealing alone leaves up to a minute for each round, and the case allows 25 s. Sealing whenever the centre is full would make a partition for each poll.
A goroutine of its own would compact beside the expiry, which the store does not permit.

**Tests.** `TestFullCentreFreesItsActivePartitionWithinSeconds` had 11,200 of 19,600 segments in the centre before. With six runs at once on a busy machine, the case lost segments in 3 of 5 runs before (a sixth failed in its set-up), and in 0 of 12 after.

**Cost.** One more partition for each round that deletes from the active one.
