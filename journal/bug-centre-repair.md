# Repair in a full centre waits for the next seal

**Found by** a rerun of `storage-repair-leaves-centre-without-copy`, which fails now and then, also on `7b392ee0`. It is open, and no fix has been tried.

**Cause.** Once both disks of the centre are full, `freeZoneSpace` skips the partitions that are not sealed. They are sealed once in each margin of the retention, which is ten minutes by default.

| `--retention` | runs that stalled | outcome |
|---|--:|---|
| default | 2 of 11 | 96 and 120 segments lacked that centre's copy after 100 s |
| 3m | 4 of 12 | none did just after the first seal, at 45 s |

**Next attempt.** Seal on demand when a centre lacks space for a missing copy.

**Test.** That script, as an allowed failure in `tests/cases`.
