# Fresh queries under clock skew

## Problem

With a host 1.9 s or more off, and a whole fault schedule pinned to two shared cores, queries about the last seconds were refused after 9 s.
[Fewer round trips](awaited-coverage.md#round-trips-under-skew) had not ended that.

A log of every attempt showed the cause. Under skew a query reads up to 7 s beyond its window: 2 s to a message's other end, and from there 4.25 s
for the skew test. It waits only 2.5 s for agents. So nearly all that it derives lacks some unflushed range, and is valid only under its own
watermarks. About 30 queries ran at once, each derived the same seconds of every host again, and all ran until the load ended.

## Changes

Tuned on seeds 31, 286, 319 and 346, each with `taskset` on two cores of a machine at a load average of 15 to 50, and with a CPU profile of each collector.
Each cell is one run: the violations of `availability`, or else the longest query. The rows are cumulative.

| Design | Seed 31 (2.5 s, with holds) | Seed 319 (1.9 s) |
|---|---|---|
| Before | 14 refused | 13 refused |
| Abandon an attempt after 1 s, and wait for the ranges that its local results lack | 2 refused | 6.0 s |
| Decide by the watermarks instead, and wait in full after 2 s of attempts; also the first three savings below | 2 refused; 9.0 s | 7.7 s |
| After one slow attempt, the collector gives attempts 200 ms for 3 s | 2 refused; 8.5 s; 7.8 s | 7.4 s |
| Concurrent prefetches share their requests (chosen) | 8.6 s; 7.7 s; 7.1 s | 7.7 s |

The first rule missed the attempts whose work was all on other collectors. Under the second, each query still spent 2 s before it waited.
A session that is replaced now also cancels its calls to other collectors, which used to run until the query ended.

The price is latency. On a slow collector a fresh query starts its last attempt after up to 5 s, also if no clock is off. Queries of over 2,000
selected messages are never abandoned, since their own work would not fit in the remaining 4 s.

| Saving, with unchanged answers | Share of the collectors' CPU time before | After |
|---|---|---|
| The skew test searches sorted slices that it builds on demand, instead of a map of every packet, and stops at a side's first copy | 6.5% | 3.5% |
| `findShift` compares only tiles that share a sequence number | 3.8%, with its prefetch | 1.6% |
| A result with closing gaps no longer replaces a complete one in the cache | not measured alone | |

The shares before are of seeds 31, 319 and 346, and those after of seed 31, so they are only roughly comparable.

## Other seeds

Pinned in the same way, at a load average of 60 to 90, seed 9103 (2.5 s) had 7 refusals before and none after, with 8.0 s at most. Seeds 9101 to 9112 passed unpinned.

Seed 507 (1.9 s, with a paused mirror) passed 3 of 3 pinned runs before, within 5.1 s, and 2 of 3 after, within 6.9 s. The third broke `wrong-missing` once:
under the second model, a late query named the last moments of the replay as `not_understood`, because a required call was absent. That diagnosis was not changed,
but the history was not reproduced on the earlier code, so the cause was open. [The independent check](independent-check.md#seed-507) has it.

## Tried without a gain

Remembering, for each session, the slot records that no holder has saves a round trip for each tile. The longest query of seed 31 was 8.1 and 7.7 s
with it, and 8.6 and 7.7 s without. It was not kept.

## What remains

The last attempt has 4 s. The first queries of seed 31 needed up to 3.8 s of it, since they derive the tiles that the later ones share, and
that schedule's catalog snapshots take CPU time too. A collector that is starved further still refuses.
