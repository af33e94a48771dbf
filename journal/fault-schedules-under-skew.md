# What random fault schedules found

Seeds 70000 to 70795, two or three at once on five cores that also ran tests. Those from 70200 to 70243 and 70500 to 70544 came from a build that always, or mostly, drew a skew, and the latter a paused mirror port in half of the schedules.

| Seed | Rule | Cause | Outcome |
|---|---|---|---|
| 70008, 70029, 70059 | `wrong-missing`, `wrong-timeline` | [Dependencies of a repair under skew](bug-live-timeline.md) | Fixed |
| 70149, 70226 | `wrong-timeline`, `wrong-missing` | [The checker](fault-checker-strictness.md) | Rules changed |
| 70224 | `availability` | Only three collectors tried to write an audit record, and five of six disks were full | All try; `TestRequestIsAnsweredWhileOneDiskTakesItsRecord` |
| 70528 | `availability` | A read that asks every collector waited 4 s for one whose disk hung. Searches under skew make such reads. Wrong guesses: a lack of cores, and a slow election | It ends at a reported disk error; 6 of 6 runs failed before, 0 of 2 after; `TestReadOfDowntimeWaitsForNoHungDisk` |
| 70533 | `availability` | Status 503 without a catalog majority | [Now a refusal](readers-and-audit.md); not run again |
| 70544 | `wrong-missing` | Skew of 1.9 s, and all mirrors paused before two hosts had a packet in common. A segment was recovered at the peer's time, and the pause then passed for a capture filter | [Open](bug-answers-under-skew.md#not-fixed). Not counting interrupted tiles as covered in `isAbsentWithin` deadlocks, since `listOutages` reads the repair |
| 70625 | `wrong-missing` | Skew of 1.9 s during a takeover. The traces equal the oracle's, which names 0.5 s more of one host. The answer had 0.16 s as `not_captured` that the oracle's views lack | [A view that the checker did not try](bug-answers-under-skew.md#the-checker-after-a-takeover) |
| 70409 | `wrong-answer`, four times | Skew of 1.9 s and a paused agent. Its history was deleted when the campaign was interrupted | Seven repetitions passed, and so did 2,880 generated queries under watermarks on the packets of one. [Probably a delta that lacked a time](bug-answers-under-skew.md), which is fixed |

The startup gap of an epoch read as `unavailable` while two collectors were silent, which prevented bundles after the loss of a centre. The first fix ended the search at that gap, and could hide captured packets
(`TestUncoveredSegmentAtTheStartOfAnEpochHidesNoStoredPackets`). Now it only decides the reason.
