# Catching up after an outage

## Problem

The first 40 s after a restart of all collectors made the p99 of a long run ([cluster-rounds.md](cluster-rounds.md)). After one collector returned, four
real collectors used 22 cores instead of 17 for over 40 s. Local figures are single runs of 120 hosts (seed 77), on three or four collectors with `GOMAXPROCS=2`.

## Causes

| Cause | Change | Effect |
|---|---|---|
| An agent sends its newest segments first, so its watermark jumps over its backlog. The passes followed through that hole, up to 15 s behind and at their late priority, and every record was outdated when the backlog arrived. | A pass skips a jump of the watermark. | In the 5 s after a 12 s outage: 1.8 cores instead of 3.35, and a lag of 1 s instead of 14. |
| The backfill derived a block while the peers' backlog was arriving, and again afterwards. | It postpones the block. | `TestReconnectingAgentsCostNoRecordTwice`. |
| It took one host after another. A delta reads about ten peers, whose tiles had left the memory by their own turn. | All hosts advance together, and collectors wait for each other by positions that travel with the exchanges. | With six hosts and a small cache, 1.09 reads a tile instead of 1.40. The wait between collectors was not measured alone. |
| Its exchanges were served at the highest priority, parsing included. | They are served as backlog. | Not measured alone. |
| A tile left the memory after 3.75 s, so any lag of the decisions made them parse again, and lag more. | The lifetime follows the lag, and decisions skip at 4 s. | Not measured alone. |
| A collector that is new or was down ranks first for slots that others have derived, and looked only at its own disk. A new one would have solved its share of all 72 hours. | It copies the records of the last 15 minutes, and leaves older slots without local segments alone. | After 20 s of downtime, 0.5 cores of backfill for 5 s. |
| On a machine at a load average of 85, sixteen collectors spent twice as much on the backfill as on the live passes, which kept skipping. Those waited for exchanges, so the scheduler saw idle cores. | The backfill pauses before each tile while the passes are behind. | Not measured alone. |
| A crash loses the records of its last 4 s, and their block was not visited for up to 20 s. On four real collectors, single queries of that time took 1 to 2.8 s. | The time before the start, and before an arriving backlog, is visited at once. | `TestTimeBeforeACrashIsDerivedAtOnceAfterTheRestart`. |
| Agents send backlog at 10 MB/s each. Collectors spent all cores on it outside the scheduler, and refused the rest, which was sent again. | Responses carry a delay. | A 30 s backlog arrived in 10 s, at the floor of 8 MiB/s a collector. |

After a 30 s outage, the backfill took 4.4 CPU ms and 15.0 computed results a tile. The live passes take about 3.9 ms and 15.4.

## On four real collectors

200 s of backlog at twice the live rate arrived in 95 s, with a p99 of 1.2 s at first and 230 to 340 ms from 30 s on. The factor is now 1.25. The backfill had not visibly
advanced three minutes later, with 12 of 32 cores idle. It may now use one more core, and a long one derives all deltas first, at the price of a second parse.

There were also 10,000 peer reads a second. We guessed that the passes look back into the backlog's hole, where each read asks every collector, and built a cache of
holes for them. It changed nothing, and was dropped. Sampled stacks showed the background builds of the search index, which took a slot in a backlog for one without a capture, and
derived it from its peers' taps. Leaving those slots to the backfill lowered the calls of three local collectors from 5,000 to 2,700 a second.

With `GOMAXPROCS=3`, those collectors had uploaded and backfilled a 60 s outage 42 s after their restart.

## Not chosen

- **Catching up in order**, without skipping. It needs no backfill for an outage, but the newest data, which people ask about after an outage, would come last.
- **Delaying backlog uploads on the collector.** An agent hedges a slow upload to the next collector, and ranks the slow one last for its live data too.
- **Pacing by the agent alone**, at a multiple of its own rate. One agent with an hour of backlog would take 30 minutes on an idle cluster.

Repair got a duty cycle of a third while queries run. Its effect on their waits was not measured alone.
