# Bug 19.4: the search index lags by the age of the run

**Found by** the runs of 600 hosts on separate machines ([time table](time-table-of-revision-6.md)): 118 s in a storm, and 88 s on a healthy site with four collectors.

## Causes

| cause | change |
|---|---|
| Once any pass had skipped a slot, no pass stored an entry for 4 s. A background build on saturated cores computed none either. | The handlers never pause. A block of the last 30 s has its own class, which computes the entries of stored decisions for at most 4 s. |
| An entry needs the decisions of its slot, of the neighbouring ones, and of the callers of lost replies. | A preliminary entry, below. |
| Each arriving entry postponed the build of its block by a second. | A live block keeps its earliest due time. |
| Builds of old blocks, which wait for idle cores, held all workers. | Live blocks have their own. |
| Every collector retried every incomplete block, and each retry rolled it up: 5 s of processor time in a storm. | A retry reads one unfinished entry. A rollup follows when all have arrived, or after 4, 8, 16... s; on saturated cores only for live blocks. |
| A quarter of that rollup searched all hosts for another sender of each stopped periodic message. | It searches the senders of that stream. |

## The preliminary entry

It never solves a tile, and reads no other host's decisions. From deltas it has the traffic, the replies, the resets, every failure message, and the sent calls that a connection failure or a blocked flow has ended.
Where the host's decisions exist, it also has origins, timeouts and waits. It names its slot as `not_indexed`, as a dependency that other findings inherit, so no `complete` result contains it.
Its encoding is that of any entry. A pass stores it for a slot that it skips, and for every slot while over a quarter of the tiles are skipped. Idle cores or a search replace it.

Cores for the entries of one slot of 600 hosts (`storm`, seed 4410, one process, one run each on a shared machine):

| entry | cores | outcome |
|---|--:|---|
| Whole, with all decisions stored (healthy: 2.7) | 3.7 | Kept while few tiles are skipped |
| From deltas, but solving the runs of unanswered calls | 4.0 | Rejected: one such run reads many tiles |
| From deltas alone | 0.35 | Chosen. All 159,939 failure messages of the block |
| The same with stored decisions, for the 40 hosts with the most findings | 1.3 | Chosen. With all decisions it has 19,822 timeouts, and the whole entries 19,981 |

## On a small overloaded cluster

60 hosts in a storm (seed 7311), on three collectors with `GOMAXPROCS=1`, which store about a third of the decisions. One run each, on a machine whose load varied. The site has about 30,000 failure messages in 10 s.

| build | failures in each 10 s, at the end of the run | handlers' share of the processor time | tiles with decisions after 65 s |
|---|---|--:|--:|
| Before | 8,400; 0; 222; 0; 1,917; 0 after 65 s | | 8,936; 7,440 in another run |
| Whole entries for solved slots, preliminary ones at the priority of hot decisions | 22,607; 8,991; 7,288; 1,600; 0 after 55 s | 22% | 5,288 (another run) |
| Only preliminary entries under overload, at the priority of deltas | 24,941; 24,560; 30,125; 24,975; 21,991; 3,795 after 65 s | 12% | 5,472 |
| The same again, while other jobs took more of the machine | 27,382; 29,104; 30,080; 26,828; 0; 0 | | 4,720 |
| With one time limit for all reads of a live build | 29,897; 29,690; 30,177; 30,027; 27,869; 4,944 | | 5,776 |

The second row failed twice. Hot decisions took every core, so the cheap entries starved. And 54% of the whole entries' time solved skipped tiles, mostly for the witness of a lost reply.
The fourth was 27 s behind, and the last 13 s. The probable cause is that each extension of a rollup waited 2 s more for a core.

A healthy site of that size (seed 7312) was not saturated, and had a lag of 9 to 20 s, against 14 to 15 s before, at another phase of the blocks. Its searches had the same counts.
With `--cache-size 2MiB`, nine searches of an imported outage on three collectors equalled that of the files, byte for byte.

**Cost.** The index now takes cores in a storm, which it did not while it was paused: 22 to 47% fewer tiles had decisions here. A preliminary entry is computed again later.

**Tests.** Those of `preliminary_test.go`, and `checkOverloadedPasses`, which required that no handler runs under overload, and now requires one for each slot.

## Left

- Nothing was run at 600 hosts on a cluster, and no healthy cluster that skips a few tiles.
- 100 s after that storm had ended, the three busy cores had not completed a window of 20 s in it. Most incidents in preliminary time have half their confidence.
- `search_index_lag_seconds` is the age of the earliest block that is not *wholly* indexed, so it still grows for as long as decisions are shed.
- Without decisions, a host has no refusals and no waits, and its blocked flows count only the calls that were transmitted. With all hosts so, `host-death` at 12 hosts showed one of two dead hosts, and `visible-hang` no incident.
- A whole entry still decodes all decisions (0.3 to 0.4 cores), and restores the tiles of callers for its witness. Most tiles have a failure, whose run needs that decoding anyway.
