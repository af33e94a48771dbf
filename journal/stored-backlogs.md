# The cost of a query about an outage

## Problem

A cause-only query about a healthy site took 12 CPU ms, and one about an outage up to 13 s. The number of branches was not the reason.

| where the time went | change |
|---|---|
| Each search for a blocker assembled the same open calls again, each with a new ledger and a timing test whose result nothing read | The searches of one query share their runs, and skip the test (06c2b49d). |
| A run in a block needs the matched backlog, for which the query solved the drafts of every tile of the block again | The pass stores that result as a derived record (bbe32427). |

## Results

Mean CPU ms of a cause-only query with a cold cache, at 12 hosts on seed 1. Each figure is one run. The answers are equal.

| scenario | before | shared runs | stored backlogs |
|---|--:|--:|--:|
| `outage-mix` | 386 | 223 | 39 |
| `switch-interruption` | 1,589 | 438 | 138 |
| `link-interruption` | | 199 | 18 |
| `link-interruption`, `random` application | | 5,066 | 91 |
| `visible-hang` | 83 | 22 | |

The slowest query of the fourth row fell from 13.5 s to 0.19 s.

The records take 0.2 to 1.2 MB for such a workload of 16 s, which is 5 to 22% of its segments. A tile without a blocked flow has none.
The alternative, a cache in memory, existed already and helps only the second query on the same collector.
