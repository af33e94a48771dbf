# Healthy observations awaited one more tile (regression)

**Found by** a model that compared the profiles of two builds in a failure storm.

**How it showed.** On six busy hosts, 43 of 48 observations were incomplete until the third tile after theirs was flushed, instead of 7.

**Cause.** The [comparison of corrupt segments](bug-duplicated-and-corrupt-packets.md) reads the next tile if a tile ends with unacknowledged payload, as nearly every busy one does. It also ran in `FindHoles`,
which a repair calls for the tile after its own.

**Fix.** A hole search compares only the two tiles that it reads. Decoding still compares the later ones. Now 8 of the 48 wait. An import costs the same, within the noise.

**Test.** `TestObservationOfABusyHostUsuallyAwaitsOnlyTwoTiles` failed before.
