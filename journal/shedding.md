# What the live passes leave out under overload

## Problem

Short of cores, all passes fell behind together and skipped slots, also those of the hosts that most queries read.
Late deltas were worse, since that state was stable. At 10 MiB a host the cache holds 5 s, and a pass could be 16 s behind. Its exchanges made the
owners of its peers parse evicted tiles again, which delayed them too. A healthy site of 600 hosts never recovered from its first seconds.

## Options

| Option | Result |
|---|---|
| Order the scheduler's queue by the failures of a host | Built and dropped for the next, and [later added to it](storm-priorities.md). |
| Keep the order by due time, and let a host with fewer failures skip at a smaller lag | Chosen. The lag settles where the remaining hosts fit. They stay the same hosts, so their inputs stay cached. |
| Bound the lag of deltas by the cached time, and lend the capacity for solutions to the stages | Chosen. |
| Start each tile 1.25 s later while shedding | Chosen. In a storm, 67% of the deltas that start when due await later data and are repeated; 5% of those that start 1.25 s later. |
| Pause the search handlers while shedding | Chosen. They took as much time as the decisions. |
| Answer with an empty `partial` result instead of a refusal | Not built: it states no cause. |

## Results

Seed 4410, on which this was tuned. Three collectors, one run each, at load averages of 26 to 79 on 32 cores.

| Load | Before | After |
|---|---|---|
| Storm, 80 hosts, 6 cores, 171 queries | 42 refused | None refused; 163 follow only their causes; p50 0.54 s, p99 1.6 s |
| Storm, 120 hosts, 6 cores | 155 to 166 refused | Not measured again |
| Healthy, 120 hosts, 3 cores, 10 MiB a host; lag of the deltas 20 s after a stall of 8 s | 7.5 s, and not falling | 2 s, from 5 s after the stall |

A storm of 40 hosts on three cores (seed 31601), two builds at once on separate cores. The load average was 58 and 165, so only the two figures of one row compare.

| Change | Tiles with decisions after 50 s, before; after | Refused of 87 |
|---|---|---|
| Later start | 2,920; 3,632 | 34; 22 |
| Paused handlers | 2,488; 3,360 | 84; 71 |

On the unused seed 31602, with 40 hosts and 6 queries a second, all 87 answers were complete. On six cores p99 was 0.80 s, and 79 had the right cause within 1 s; on three, 1.5 s and 68.

## Open

The search index of a storm was 46 s behind after 40 s, even with almost nothing shed. Under clock skew on one core, the wide search for a peer's clock makes the deltas alone exceed the
cores. The cases `known-04` and `known-06` still fail.
