# A complete search changed its counts of messages

Case: `core-complete-search-changes-host-counts`. Found by an independent tester (a model) of the core.

**Symptom.** A live search was `complete` with a `message_count` of 932, and later with 2,231.

**Cause.** `hosts` counted whole blocks of 10 s, but a result names absent coverage only within 2 s of its window.

| option | verdict |
|---|---|
| Name the absent coverage of the whole block | Not built: every live search would be partial for 10 s more. |
| Count by slots of 2 s | Not built: the holes at a slot's end depend on packets beyond the margin. |
| Count by seconds | Chosen. |

**Fix.** A block has a last section with each host's traffic in each second. A scan decodes it only for a block that its window cuts.

**Test.** `TestTrafficCountsOnlyTheSecondsOfTheWindow`. **Cost.** About 90 bytes for each host and block, by the encoding. A scan that reads a block's rows reads them too.
