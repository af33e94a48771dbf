# After a centre returned, its time was derived again

**Found** on separate machines, in the check of limits.md. A centre of four collectors was cut off for 60 s at 600 hosts. From 69 s after its return, 20% of the queries about that minute were right within 1 s, and `incidents` was still `partial` after 147 s.

**Wrong guess.** The study of `43e9737f` blamed the tiles that the surviving centre had skipped. It now skipped only 8%, and stored 95% of the deltas. Yet after the return, queries held 8 workers for deltas and 16 for reads of peers.

**Cause.** The records of that minute were on the survivors. `Fetch` asked one holder, and took its "absent" as final. For half of the records the first holder is in the centre that was down, and gets them only when repair reaches their segments.

| Option | Result |
|---|---|
| Ask until two holders lack the record. The first two are in different zones. | Chosen. A record that nobody has costs a second call. |
| Ask all three. | Not built: it helps only after two holders of different zones were down together. |
| A holder without the slot's segments answers "unknown". | Not built: it changes the peer protocol, to save that second call. |

| One run each, seed 121001, 4 + 4 collectors | before | after |
|---|--:|--:|
| Queries of the cut's minute, from about 70 s after the return: right within 1 s | 20% | 98% |
| Refused | 8% | 0 |
| Median wait | 1.8 s | 95 ms |
| `search` and `incidents` of that minute are complete | not after 147 s | after 113 s; not after 57 s |
| Steal of each collector during those queries, cores | 0.0, 0.1, 2.1, 0.2, 3.1, 0.1, 0.1, 0.5 | 0.0, 0.6, 0.1, 0.5, 0.7, 0.1, 0.1, 0.7 |

The second run had less steal, so the two differ by more than the fix.

**Test.** `TestRecordsOfAnOutageAreFoundBeforeRepair` failed without it.

**A regression of the first version.** It also asked a second holder that was down, so each absent record cost a timeout of 250 ms, and queries took 3.5 s after the loss of a centre.
`TestLossOfTheLargerCentreWithItsHostsLeavesQueriesPrompt` showed it. A suspect is now asked only if no other holder responds. The figures above are of the first version.
