# A small shortage of cores refused most queries

**Found** by the study of the whole site on separate machines (bugs 19.1 to 19.3). A healthy site that had lost a sixth of its cores answered 12% in time, skipped time stayed
unanswerable for minutes, and slow collectors kept their hosts. **Partly fixed:** a storm of 600 hosts still does not fit into 24 cores.

## Causes and changes

| Cause | Change | Test |
|---|---|---|
| All late decisions took cores from queries, and any skip made the admission reduce queries. | Only deltas and `HotDecisions` do: the tenth of the hosts with the most failures and solving time, and any whose tile takes 10 ms. | `TestQueriesBeyondTheirShareStillPrecedeColdDecisions`, `TestOverloadKeepsTheDeltas…` |
| A skipped slot waited for the backfill, and a tile that a query had solved stayed in memory only. | A queue completes them: queried slots, queried blocks, then by value. | `TestSkippedDecisionsAreStoredAsSoonAsCoresAreIdle`, `TestTileThatAQueryHasSolved…` |
| The backfill had half of the cores, a quarter beside a query, paused 10 s after any skip, and solved a hot host on one core. | It takes every idle core, starts with queried blocks and failures, and solves the tiles of a host concurrently. | `TestBacklogTakesEveryIdleCore`, `TestBackfillStartsWith…` |
| Less urgent tasks counted against the limit of deltas. Hundreds of waiting passes all resumed after 100 ms: 47 ran on 20 cores. | Each class counts the more urgent ones only. Forced resumptions are spaced. | `TestLessUrgentWork…`, `TestManyResumingTasks…` |
| Owners were balanced by packets, and all saturated collectors seemed equally fast. | They are balanced by the measured time of each host, skipped or not; cold decisions count a quarter. | `TestOwnersFollowTheTimeOfThePassesAndSettle` |
| A move lost the slot in progress. Exchanges went to a holder instead of a default owner. | The previous owner completes its slots, and live tiles go to the live owner. | `TestChangeOfOwnerLosesAndRepeatsNoSlot` |
| A slow task was repeated on two more collectors, and the slow ones are the hot tiles. | Decisions have one target, and 2 s. | None |
| Passes gave up on an agent 5 s behind or 2 s silent, and left out their first slot. | They wait 30 s and 6 s, and all follow the late agents together. | `TestLateAgent…`, `TestStalledUploads…`, `TestManyLateAgents…`, `TestPassesStartWith…` |
| A hole just below a watermark was read at each poll. | Such attempts back off to 1 s. | `TestHoleBelowAWatermarkIsReadRarely` |
| Tiles started too early, and only three of a storm's ten rounds of exchanges were batched. | The start is postponed until failed attempts take 4% of the time. Sixteen rounds are batched, for 1 ms for each peer. | `TestTilesStartLaterWhileTheyAwaitAnAgent` |

## Measurements

Tuned on seed 4410. 600 hosts and four collectors on one machine, 20 queries a second. **Each figure is one run.** *First* queries 0 to 40 s from 45 s on, and *second* the time that passed meanwhile.
The changes were not measured apart. *All* also has that day's changes to the deltas, the solver and the queries.

| Load | Build | Right within 1 s: first; second | Refused, first | Calls a second |
|---|---|--:|--:|--:|
| Healthy, 16 cores | `7b392ee0` | 99.7%; 86% | 0 | 4,500 to 11,700 |
| | Rows 1 to 7, less the spaced resumptions | 99.7%; 68% | 0 | 4,500 to 12,500 |
| | All, at `4fd92f0d` | 99.7%; 100% | 0 | 3,600 to 4,800 |
| Healthy, 20 cores, busy loops on four of one collector's five | All | 99.7%; 100% | 0 | 3,400 to 4,900 |
| Storm, 24 cores | `7b392ee0` | 0.3%; 0% | 92% | 7,400 to 18,000 |
| | Rows 1 to 7, less the spaced resumptions | 1.8%; 0.3% | 66% | 8,500 to 15,000 |
| | The same, deltas skipped at 5 s instead of 10 | 0.5%; 0% | 65% | |
| | All | 3.6%; 0% | 67% | 4,200 to 12,000 |
| | All, `queryPercent` 75 | 38.5%; 5% | 6% | 4,700 to 8,800 |

So scheduling alone gains little. The two last runs differ in more than the setting: the first had lost about one slot of deltas, probably to stalled uploads, and a fifth of its time went into parsing
tiles for the exchanges of queries. That led to the waits for stalled agents. Four later runs of `queryPercent` 40 and 65, with a narrower set of hot hosts in two, had 0 to 3%. Their machine lost up to
3.7 cores to other tenants and its senders fell behind in two, so they decide nothing, and both settings stay.

On 15 separate machines a storm had 86% complete answers and no refusal, against 20% and 15% refused. On eight, with one sender starved, 87% were refused. That was before the waits for stalled agents and the common
position. With half of the agents slowed to a tenth from 22 s on, the common position lowered the busy cores of deltas and exchanges at 66 s from 13.7 to 4.0. Queries of the earlier time did not gain (18% and 16%).
Both runs made up to 25,000 reads a second, which suggested the back-off; it was not measured at that size.

## Wrong guesses

- That a sweep needs no barrier between tiles. Four, and even two, open tiles made `TestBackfillReadsEachTileOnceWithACacheOfAFewSeconds` fail in up to one run of five: the solver looks back about as far as that cache
  reaches (with 7 MiB instead of 8 it always fails). The barrier is back, and hot hosts leave the sweep.
- That a mutex may be held through a sleep. It stops the virtual clock.

## Costs and changed tests

The records of a dead host's peers come up to 4 s later. While more than one host and one in 200 are late, no host gets records beyond them. A flood of queries leaves cold decisions one core instead of their share.
`TestFloodOfSmallQueries…` therefore requires that share for `HotDecisions`, `checkOverloadedPasses` requires that skipping cold hosts is no shedding, and two tests use the new lags.

## Open

- A storm needs about 10 cores for deltas, 10 for hot decisions, 10 for queries and 3 for the rest on that machine.
- Deltas that were skipped, or that late agents deliver at once, waited behind all live decisions, until [a later fix](bug-late-agents.md) for the last ten minutes. Each query of that time makes other collectors parse hundreds of tiles at the
  most urgent priority, outside the share of the queries.
- The return of a centre at full size was not run again.
- **Fresh queries under skew on one core became worse.** The case `known-06` had 34 of 120 refusals in `7b392ee0`, 51 just before these changes, and 104 and 111 after them and the rest of that day's. With three batched
  rounds it had 99. [The cause was found later](bug-fresh-queries-under-skew.md). `known-04` went from 30 refusals to 5, and holds.
