# The processor time of queries in a storm, and of windows

**Problem.** At 600 hosts a failure query in a storm took 190 ms of CPU, and a window of 2,000 messages 2.7 s. Testing the timing only of origins saves 37% and 25%, but loses mismatches,
so answers had to stay byte-identical. **The gain is small: a tenth of the reads in a storm, and a quarter in a window.**

**Method.** `tests/cost/site -phase queries` on seed 4410, the only one that was tuned on. The machine was saturated, so times vary by 20%; the counts are exact. The digests of 500 storm
queries, 300 healthy ones and 6 windows stayed equal.

| share of the CPU time before | storm | window |
|---|--:|--:|
| Restoring tiles from segments and deltas | 47% | 40% |
| Decoding decisions | 16% | 6% |
| The timing test, with what it restores and decodes | 37% | 23% |
| The accounts of connections with a lost reply, likewise | 10% | 16% |

| change | gain by itself |
|---|---|
| The search for a lost reply reads tiles until the hole is decided, not all 2 s. Later tiles only close rivals, answer later calls and lower the smallest size, so they cannot take a prompt hole from the call | Segments: 12.6 to 5.4 a lookup; 192 to 173 a storm query; 2,194 to 1,677 a window |
| A test assembles each voter once, and finds its reply in the ledger's index instead of a scan | The scan was 3% of a storm query. The rest was not resolved |

Together, the mean CPU time went from 194 to 185 ms in a storm, from 36 to 34 ms on a healthy site, and from 2.7 to 2.5 s for a window, in one run each.
`TestSearchForALostReplyRestoresFewTiles` guards the reads. On four healthy collectors of six cores, with the other changes of that day, 34 windows had a p50 of 0.57 s and a maximum of 0.74 s, in one run.

| tried and dropped | result |
|---|---|
| Cache the slowdowns of a tile for the tests of all its handlers | The same reads, and 1% more allocation: tests rarely share a tile and a reply distance |
| Keep the results of timing tests for two minutes | 1% fewer reads and 3% less allocation with 20 queries of 8 s, which is the density of the benchmark |

**What stands in the way.** The voters of a busy host in a storm last over a tile and lose replies, so the test restores and decodes tiles of about 10 ms that the trace does not need. Fewer voters
would change its error rates. Storing its result or the accounts at ingest would move the work to every tile. The range coder is 6% of a storm query, so a faster one was not built. No function of ours has over 4%.
See [stored-query-cost.md](stored-query-cost.md) for the format that would halve the restoring.
