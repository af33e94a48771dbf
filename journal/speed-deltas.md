# The cost of deltas, and of searches that go back in time

## Problem

A healthy site of 600 hosts took 18 cores, of which the deltas took 8 to 10. The aim was a third less, with identical answers. **It is not met for the
work on a fresh tile, which fell by about 4%.** The larger gains are in two searches whose cost grew with the age of a capture, and which no run of a few seconds shows.

## Method

- **Process:** the passes of four collectors in one process (the prototype of `tests/cost/site`), 200 hosts, seed 4410, with the heap touched in advance. That removed about a third of the time.
  Alternating runs varied by 15% on the shared machine, and so did runs side by side. Builds that take turns on one core share its noise, and mostly agree within 2%. Each cell has two such runs.
- **Cluster:** four collectors on loopback, `GOMAXPROCS=2`, without queries; a profile of 20 s.

Tuned on seed 4410 of `signalling` (`full` and `storm`). Seed 51877 was unused. Nothing was measured at 600 hosts.

## Searches that grew with the capture

**Blocked flows.** A quarter of the solved tiles read the outlines of the 500 tiles before them. Those left the cache after 4 s, so each host's records of two minutes were read from the disk again and again.
Where a pass had skipped deltas, their packets were parsed again too, which fed an overload. The search now reads one summary for each slot, and summaries stay cached for 129 s.

| Share of `ListRecentBlocks` in the cluster | `7b392ee0` | After |
|---|--:|--:|
| 100 hosts, 16 s after the start | 2.1% | |
| 100 hosts, after 142 s, with some skipped tiles | 9.0% | not measured |
| 50 hosts, seed 51877, after 137 s, both builds at once | 5.7% | 0.9% |

In the last row the cluster took 1.68 and 1.59 cores. That run includes the first six changes of the next section, and the earlier release of intermediate stages.
`TestSearchForBlocksReadsOneResultForEachEarlierSlot` counts the lookups: 1,506 before, and at most 102 now.

**The call of a reply.** A reply without a call and without a sign of loss is searched for 40 s. Each of those 160 tiles was repaired again, and each repair made every peer parse an evicted tile.
A looped storm of 100 hosts had three such replies at the seam of its loop; 200 hosts without a loop had none in 5 s. Stack samples of a live cluster led to it.

| Option | Outcome |
|---|---|
| End the search between the calls with the adjacent ids | Rejected. Retries of those calls can enclose a time after the slow call. |
| Take old tiles from their stored deltas | Rejected. The inputs of a delta would include those of earlier ones, without a bound. |
| Summarize a slot when a search first reaches it | The first search of a host costs as much as before. It remains for slots that no pass has derived. |
| A summary for each tile | An estimated 84 MB a collector. Not built. |
| **The pass summarizes each slot while its messages are cached**: the range of ids for each pair of components and flow | Chosen. It costs every tile 1 to 2% (full: 1.52, 1.10 to 1.55, 1.08 cores; storm: 1.68, 1.94 to 1.70, 1.99). |

In that looped storm the searches decoded 44 evicted tiles, and now 4; all deltas are equal. The inputs in a record can be longer, since a summary reads its whole slot.
In `TestSearchForACallSkipsSlotsWithTheSameResult` they read 555 old tiles instead of 10,685, with equal observations. The gain in a live cluster was not measured.

## The work on a fresh tile

Cores of the process, each row on top of the one before. The records are equal in every row.

| Change | `full` | `storm` |
|---|---|---|
| Before | 1.031, 1.248 | 1.911, 1.954 |
| Runs and datagram digests are computed once, while a tile is parsed; equal runs are compared without their segments | 1.014, 1.220 | 1.962, 1.935 |
| A join starts a coroutine only after another has paused; `stack.Grow` clears no frame | 1.009, 1.203 | 1.929, 1.992 |
| Payloads are stored by connection | 0.997, 1.161 | 1.892, 1.839 |
| Direct searches for times, links and sorted datagrams | 0.987, 1.156 | 1.725, 1.817 |
| *Another series:* the row above | 1.140, 1.162 | 1.942, 1.813 |
| No goroutine for an exchange whose tile is parsed | 1.127, 1.146 | 1.942, 1.841 |
| Flow summaries are searched and sorted without closures | 1.126, 1.164 | 1.928, 1.726 |

Only the payloads and the direct searches gain clearly more than the noise. The server of `rpc` also reuses its goroutines: with the other changes, the growth of stacks fell from 1.9% to 1.5% of the cluster.

All of it, with the summary of calls and the earlier release of stages, on 150 hosts of seed 51877, in four pairs: `full` +4%, −2%, −5%, −9%; `storm` −4%, −4%, −5%, −3%.
The HTTP application took 1% less in `host-death` and 3% less in `link-interruption` (one pair each). `TestStoredRunsGiveTheAgreementOfTheSegments` guards the runs.

## Wrong guesses

- Stored runs were expected to remove their comparison, 6.6% of a delta. Under skew the two taps often cut a run at different packets, and the segments are then read after all.
- The healthy cluster parses a segment 1.7 times, not 2.5. In the samples that were read, the repeats were reads of pending time and of tiles 4 to 9 s old.

## What stands in the way

No stage has a fifth of a delta: parsing 14%, messages 17%, the comparison of taps 19%, exchanges 12%, lookups of stages 9%. Most of each waits for memory.

- Two of three repairs in a cluster first fail at pending time. More than half fail at once, and the others when a clock needs a peer's next tile.
- About 1.3 of the 3 pairs that runs leave undecided in a tile have missed nothing in it. Most have one direction and so a wide margin. Deciding them could save an estimated 3% of a cluster, but can change what is recovered.
- Not built: one exchange of runs for each collector instead of each pair (an estimated 2.5% of a cluster, with three times the bytes), and fetching only the missing ranges.
- Not changed: a read that no holder completes still asks every collector, and the framing of `rpc` still copies each frame once.
- For each new TCP connection, the search for its earlier parts tests up to 500 flow summaries, and parses each tile with the same hash of the ports. That was 13% of the deltas in 32 s of `host-death` with HTTP, and grows until 125 s.
