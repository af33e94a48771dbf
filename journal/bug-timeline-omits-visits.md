# Bug 8.6: a complete timeline omits visits

**Found by** an independent tester (a model) of the part query.

**How it showed.** A timeline was complete and empty after a failover, or with a hidden type, and lacked a visit whose message the host's own tap had missed.

**Cause.** It was a `--host` query of the primary host, which selects only captured messages, and applies the filters before any hidden step exists.

**Fix.** It reads the primary and every standby host. `selectRecovered` adds the messages that only a peer's tap has. Up to 10 s, or with a name that is never on the wire, it follows
every message and filters the steps afterwards. A component without a tap, or without a visit on its hosts, is sought by a `--component` query.
Following recovered messages exposed a nil sender in `getDelivery`, which is fixed too.

**Tests.** `TestTimelineHasEachVisitThatTheTracesShow` and `TestLongFilteredTimelineHasTheVisitThatItsTapMissed` failed before the fix. `TestSearchAgreesWithExplain` is the seeded test of agreement, on files; `TestClusterMatchesFiles` ties a cluster to the files.

**Cost.** One query for each host of the component. A filtered timeline of up to 10 s costs as much as an unfiltered one, and an empty one scans every host. A timeline by type decodes every tile of its window.

**Left.** A move to a host that the deployment does not list is followed only if the window has at most 10 s and no visit on the listed hosts; finding it always would scan every host
for every timeline. `TestTimelineFollowsAnUndeclaredMove` has that part as an expected failure. A visit whose only message every tap missed has no id, and is not listed.

An independent tester (a model) of this fix found that a filtered timeline of up to 10 s was refused on a host with 50,000 messages/s, since it
follows every message first. After a refusal it now applies the filter first, as for a longer window
(`TestShortTimelineOfABusyHostAppliesItsFilterFirst`). A short one is also partial for a missing range of a visit that the filter discards.
