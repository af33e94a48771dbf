# A search by cause omitted open calls, and stated another cause than `explain`

Found by an independent tester (a model) of the core.

| case | cause | fix | test |
|---|---|---|---|
| `core-search-by-abort-omits-open-calls`: a `complete` search for aborts had no finding, and later 12. | The dependency of an open call on unflushed time was kept only for filters that match its present outcome, a timeout. | `mayMatch` tries both outcomes of a call. | `TestSearchForAbortsIsPartialWhileACallIsOpen` |
| `core-search-cause-differs-for-shared-call` | The index followed a shared call into the other request at any probability, while a trace ends at the follower. | The cause ends there too. Only the attribution of incidents follows the shared call. | `TestSearchAgreesWithExplain`, which no longer exempts shared calls, with `real-program` |

Following the link in `explain` instead was not built: a step's cause is a step of its own trace. The cost is that `search --cause` of the shared call's failure omits the requests that waited for it.
