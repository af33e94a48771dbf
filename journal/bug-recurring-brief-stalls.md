# Brief stalls of a busy component were a lasting incident

**Found by** a cluster with 1,000 hosts of `full`, whose 4 s loop was replayed: a point and an interlocking were `slow` at 0.995 and 0.989, with 232 and 103 failed requests in 40 s.

**What the simulator does.** Files of 120 hosts at 1,000 messages/s (seeds 110001 and 110002, 20 s) gave no incident. A run of 1,000 hosts for 4 s without captures, with the cluster's seed 121001, had no component that is slow throughout.
Its worst have one burst of 11 to 28 timeouts within about 60 ms, among 1,500 to 3,500 calls. Those were other components than on the cluster, so that run was not the same one. There, point-253 had 2,179 calls and interlocking-08 had 844.

**Cause.** Such a burst is an episode, and no incident, since it lasts under a second. Episodes within 5 s are joined, and the joined fault lasts long enough. The loop repeats the burst every 4 s, but two bursts by chance suffice.
By those call counts, 1.1% and 1.2% of the calls timed out, where 2% are ordinary.

**Fix.** A fault none of whose episodes is an incident by itself must exceed the ordinary share over its whole time. Applying that to every fault was not built: an hour of such bursts would then dilute a real outage among them.

**Test.** `TestRecurringBriefStallsAreAnIncidentOnlyAboveTheOrdinaryShare`. The cluster run was not repeated.
