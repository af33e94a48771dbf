# Bug 8.6: a complete timeline omits visits

**Found by** an independent tester (a model) of the part query.

**How it showed.** A timeline was complete and empty after a failover, or with a hidden type, and lacked a visit whose message the host's own tap had missed.

**Cause.** It was a `--host` query of the primary host, which selects only captured messages, and applies the filters before any hidden step exists.

**Fix.** It reads the primary and every standby host. `selectRecovered` adds the messages that only a peer's tap has. Up to 10 s, or with a name that is never on the wire, it follows
every message and filters the steps afterwards. A component without a tap, or without a visit on its hosts, is sought by a `--component` query.
Following recovered messages exposed a nil sender in `getDelivery`, which is fixed too.

**Tests.** `TestTimelineHasEachVisitThatTheTracesShow` and `TestLongFilteredTimelineHasTheVisitThatItsTapMissed` failed before the fix. `TestSearchAgreesWithExplain` is the seeded test of agreement, on files; `TestClusterMatchesFiles` ties a cluster to the files.

**Cost.** One query for each host of the component. A filtered timeline of up to 10 s costs as much as an unfiltered one, and an empty one scans every host. A timeline by type decodes every tile of its window.

An independent tester (a model) of this fix found that a filtered timeline of up to 10 s was refused on a host with 50,000 messages/s, since it
follows every message first. After a refusal it now applies the filter first, as for a longer window
(`TestShortTimelineOfABusyHostAppliesItsFilterFirst`). A short one is also partial for a missing range of a visit that the filter discards.

An independent tester (a model) of the core found that this also follows a refusal under load, and that the timeline was then complete with 30 of 600 visits (`core-timeline-omits-visits-under-load`):
the others had the type only as a hidden step. After any refusal, the window is now `not_searched` if the model lets a hidden step match the filter
(`TestTimelineThatCannotMatchHiddenStepsAfterARefusalIsPartial`, which failed before).

## Three further omissions

| How it showed | Cause | Fix | Test, which was an expected failure |
|---|---|---|---|
| A window that holds a move to an unlisted host lacked the later visits. | Other hosts were asked only if the listed ones had no visit. | If the component is silent for 250 ms at either end of the window, all hosts are asked for up to 4 s there. Each host that this reveals is read for the whole window. | `TestTimelineFollowsAnUndeclaredMove` |
| Refused connections were absent. | A SYN names no component, and the caller's run was not read. | The attempt takes its type and components from its whole trace. | `TestTimelineHasTheConnectionsThatItsHostRefused` |
| A complete timeline lacked a visit that every tap missed. | It has no message to select. | Its time is a missing range, `not_captured`. | `TestCompleteTimelineHasTheVisitThatEveryTapMissed` |

**Cost.** Up to two short queries of all hosts, and one query for each refused connection. Any request to the host that both taps missed makes the timeline partial.

**Regressions of these fixes.**
- An independent tester (a model) of the fix found that one query for each refused connection had the timeline of 6,000 attempts refused. One query now serves a host's attempts in a slot,
  and that timeline takes 0.9 s (`TestTimelineHasTheConnectionsThatItsHostRefused` counts the queries).
- A request whose only copy had expired, or was not flushed or imported (seed 90013), was said to be missed by every tap. The timeline now names that range (`TestTimelineBlamesNoTapForAnAbsentCapture`).
- The fault checker rejected the range of a request that the workload's own taps miss, since it lies in acknowledged segments. It now accepts such a range only if the timeline of the whole
  captures names exactly the same one.

## Visits that only a peer's tap shows

**Found by** independent testers (models) of the parts clients and core; the last two rows were known.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `clients-timeline-omits-visits-on-uncaptured-host`, `core-timeline-complete-without-moved-visits`: a window around a failover to a standby without a tap had half of the visits. | Peers were asked only if no tap of the component had a visit. | They are always asked if a listed host has no tap. Their steps on a host that was not read are kept, also those of a probe. | `TestTimelineHasTheVisitsOnAHostWithoutATap` |
| A refused or partial query of all hosts left the timeline complete. | Its answer was dropped if it had no trace. | A refusal is `not_searched`, and transient missing ranges are kept. | `TestTimelineNamesTheTimeThatMayHideAMove` |
| `timeline-drops-refused-query`, by a tester of this fix: a complete timeline lacked the middle of a long stay on a host without a tap. | Probes replaced the refused query of the whole window, and cover only the ends of a silence. | If a probe shows the component on such a host, the unprobed time is `not_searched`. | `TestTimelineNamesTheUnprobedTimeOnAHostWithoutATap` |
| A stay on an unlisted host in the middle of a window was missed. | Only the first and last 4 s were probed. | The local query reports when each component sends, whatever the filter. The silences are probed (`listProbes`). | `TestTimelineFollowsAnUndeclaredMove` |
| The callee's timeline lacked an attempt whose SYN-ACK was lost. | That attempt is an event only at the caller's tap. | The local query reports half-open connections, and their callers are asked for failures. | `TestTimelineHasTheAttemptWhoseSYNACKWasLost` |

**Cost.** Up to 16 probes, of 3,600 host-seconds or 16 s in total, whichever is more. A component with a silence has a partial timeline while a peer's agent has not flushed that time.
A local query reads the packets of each tile, and a half-open connection costs one query for each caller and slot.

**Left.** The probes have a budget, since a query of all hosts for a long window exceeds the scan limit, and every idle component would then have a partial timeline. A stay on an
unlisted host that no probe reaches is missed (`TestTimelineHasAMoveInTheMiddleOfALongSilence`, an expected failure). So is one whose caller has no tap, until the unlisted host's
capture is imported: like `explain --component`, a probe depends only on the hosts of the component and its peers.
An attempt without the budget passed that test. But the timeline of an idle component over 38 minutes on 63 hosts then became partial at the scan limit, so it was undone.

## Requests listed twice

**Found by** an independent tester (a model) of the clients (`clients-timeline-doubles-requests-with-standby`); a regression of the first fix. With a peer on a standby host of the component, 10 requests gave 20 rows,
since the peer's visit has the component's messages too. `removePeerVisits` drops a visit that shows the component only on another host that was read. `TestTimelineListsARequestFromAStandbyHostOnce` failed before.

## An absent capture of the only peer

**Found by** an independent tester (a model) of the core (`core-timeline-complete-without-peer-capture`): after a failover to a listed standby without a tap, a timeline was complete with 40 of 80 visits, since the caller's capture had ended.
`restrictToOtherHosts` dropped every final missing range unless a peer showed a move. With such a standby it now keeps those in which the component is silent (`TestTimelineNamesTheAbsentPeerOfAStandbyWithoutATap`, which failed before).

## A lead that is no wrong answer

If the primary's file is absent, a timeline of over 10 s has no rows, whether or not the caller is on a standby. In 16 variants (codec, standby, absent or cut file, window), each
timeline was `partial` and named that host as `not_captured`.

## A stay that only an absent capture shows (`8.6`)

A component that is silent on its listed hosts is idle, or runs elsewhere. If the only tap that can tell is absent, both give the same captures, and the timeline was complete.
Final missing ranges of the probes were kept only for a listed standby without a tap, and a probe depended only on the hosts of the component and its peers.

Now each missing range of a probe that overlaps a silence is kept. A probe (`Query.SeeksMove`) also depends on the witnesses, which are all hosts if a caller has no tap.
`TestTimelineNamesTheAbsentCaptureThatCanHideAStayOnAnUnlistedHost` failed before in its three cases, and has the complete control.
Listing that time as `possible_moves` was rejected, since `explain --component` is partial for the same hole at a caller. Giving `explain` the witnesses too was rejected, since
any absent host would then make the queries of every entry component partial.

**Not knowable.** If neither the caller nor the unlisted host has a tap, no capture shows the stay.
