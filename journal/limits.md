# The limits of a whole site

## The question for separate machines

One machine of 32 cores is full with a healthy site of 600 hosts, so it cannot show what breaks beyond that. What breaks first with more hosts, more messages, more queries, an outage of the application, the loss of a centre, and expiry with an archive?
Does the cluster then refuse cleanly, and recover by itself? The smallest cluster that answers this has four senders, one client, eight collectors of eight cores, and a tiebreaker. The figures of the final code need one more, with two senders and up to 15 collectors.

## What breaks first

Unused seed 121001, mutual TLS, eight collectors of eight cores, 20 failure queries a second unless stated. Each row is one run on shared virtual machines, of `9cb19daf` unless stated. The scorer checked every answer, and found no violation.
"Right" is the right cause within 1 s, in a complete answer. Steal is in cores, during the queries.

| Direction | Result | What breaks first | Refuses cleanly | Recovers by itself | Steal: collectors; senders |
|---|---|---|---|---|---|
| 50 and 200 queries/s | 99.9% right; p99 146 and 207 ms; 22 and 32 cores | Nothing. | | | 0.2, 1.1, 0.4, 0.8, 1.1, 0.1, 0.1, 0.3; 0.7, 0.9, 0.4, 0.6 (over all rates) |
| 800 queries/s | 24% right, and 98% with answers of causes only; 2% refused; 41 cores | Admission reduces the answers. | Yes: no wait exceeded 1.5 s. | Yes: 99.7% afterwards. | The same |
| 1,000 hosts, 2.9M messages/s | 99.8% right; p99 140 ms; 26 cores; 3.5 GiB | Nothing. `incidents` was `partial`, and had two `slow` incidents at 0.99 in a scenario without an outage. | | | 0.1, 0.1, 0.9, 0.3, 1.5, 0.2, 0.0, 0.1; 2.3, 2.7, 0.1, 0.7 |
| 1,000 hosts, 5.1M messages/s | None right; 87% refused | A sender: it delivered a seventh of its share, so the collectors' own limit was not found. | No: the median wait was 7 s. | **Not within 60 s** of the end of ingest: 72% refused, and one collector at 6.7 GiB. | 0.1, 0.1, 1.8, 0.2, 1.4, 0.2, 0.2, 0.1; 3.3, 0.6, 1.3, 0.7 |
| Two of 600 hosts die (`host-death`, 16 s) | Both are `host_unreachable` at 0.999, at most 25 s after the fault, with 8,015 of 8,125 and 6,030 of 6,333 failed requests. | The index lags. Until it has caught up, `partial` results list up to four healthy hosts at under 0.5. | | Yes | Not kept; 0.1, 0.8, 0.1, 0.1 |
| A centre is cut off for 60 s | From 69 s after its return, 20% right about that minute | Derived records were not found: bug-records-of-an-outage.md. | No: some waits took 9 s. | Not within 147 s | 0.0, 0.1, 2.1, 0.2, 3.1, 0.1, 0.1, 0.5; 0.8, 0.1, 0.2, 0.4 |
| The same, with that fix | 98% right, none refused | The search index, which was complete after 113 s, and not after 57 s. | | Yes | 0.0, 0.6, 0.1, 0.5, 0.7, 0.1, 0.1, 0.7; not kept |
| A centre is destroyed during a storm | No time is `unavailable`, and repair ends by itself. 2% right; 67% refused | The four survivors lack the cores for the storm. | Mostly: median 1 s, longest 9 s. | **No**: 160 s after the end of ingest, 3% of the answers were complete. The backfill used 15 of 32 cores, and stored 118 tiles a second. | Before: 0.1, 0.4, 1.9, 0.1, 0.8, 0.1, 0.1, 3.8; afterwards: 0.0, 0.5, 0.3, 0.1; senders not kept |
| Eviction to S3 after 60 s, with that fix | The archive keeps up, 30 s behind, and 99% of the queries of recent time are right. Of archived time, 12% and 33% are; 10% and 32% are refused. | Reads of the archive. Its one server also ran the client, and its listings timed out. So short a retention makes far more objects than the default. | Some waits took 9 s. | Yes, for recent time | 0.2, 0.6, 1.1, 0.2, 2.1, 0.5, 0.3, 0.5; 0.3, 0.6, 0.6, 0.1 |
| Half of the agents stop (`d85236bb`) | 73% of the queries of that time are refused. | Deltas beside the holes are derived again and again. | No: some waits took 9 s. | Not seen | 0.1, 0.2, 2.4, 0.3, 0.5, 0.5, 0.1, 0.3; 1.7, 0.1 |

The last row was meant to show late agents: two senders were paused for 35 s, but their replays ended instead of catching up. The archive's own expiry was not reached in its run.

**Deriving late deltas first** (`d85236bb`) did no harm to a plain storm: 32% right and 1 of 782 refused, against 22% and 31 without it and the other fixes up to that commit.
Steal was 0.1, 0.1, 0.6, 0.1, 1.2, 0.1, 0.1, 0.2 and 0.1, 0.0, 0.1, 0.2, 0.9, 0.1, 0.1, 2.7, which may explain the difference. In both, `search_index_lag_seconds` equalled the age of the run.

## The final code

`9505b1a3`, unused seed 123001, six senders, one run each, no violation. These machines lost far fewer cores than the earlier ones, so the rows above are no baseline for these.

| Run | Collectors | Right | With partial answers | Refused | p50; p99 | Cores | GiB | Steal: collectors | Senders, then the client |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Healthy | 4 | 100% | 100% | 0 | 38; 100 ms | 16 | 3.5 | 0.0, 0.1, 0.8, 0.0 | 0.9, 0.0, 0.1, 1.0, 0.2, 0.3, 0.0 |
| Healthy, a minute after one was killed | 3 | 99.7% | 99.7% | 0 | 29; 94 ms | 17 | 3.6 | 0.0, 0.0, 0.2 | 0.3, 0.0, 0.1, 0.2, 0.1, 0.0, 0.0 |
| Storm | 8 | 19% | 53% | 7% | 0.9; 9.0 s | 48 | 4.8 | 0.2, 0.0, 0.1, 0.2, 0.8, 0.1, 0.9, 0.1 | 0.5, 0.2, 0.1, 0.6, 0.1, 0.3, 0.1 |
| Storm | 15 | 78% | 90% | 0 | 0.2; 1.1 s | 71 | 5.5 | 0.2, 0.0, 0.1, 0.1, 0.1, 0.2, 0.6, 0.1, 0.1, 0.1, 0.1, 1.1, 0.1, 0.1, 0.4 | 1.0, 0.6, 0.1, 0.2, 0.0, 0.2, 0.0 |
| 1,000 hosts, 5.1M messages/s | 15 | 99.7% | 99.7% | 0 | 91; 347 ms | 63 | 3.7 | 0.1, 0.0, 0.3, 0.3, 0.4, 0.0, 0.6, 0.1, 0.0, 0.9, 0.1, 1.8, 0.1, 0.1, 0.3 | 0.3, 0.1, 0.1, 0.3, 0.5, 0.0, 0.0 |
| The minute of a centre's cut, from 60 s after its return | 4 + 4 | 99.7% | 99.7% | 0 | 54; 609 ms | 28 | 3.6 | 0.1, 0.0, 0.1, 0.1, 0.3, 0.1, 0.0, 0.5 | 0.5, 0.0, 0.1, 0.1, 0.0, 0.0, 0.0 |

- On four healthy collectors, 34 windows of 2,000 messages took at most 0.97 s, and 22 fresh failures at most 3.5 s.
- Three collectors carry the site with no slack: they skipped 4% of the decisions.
- After the cut, `incidents` was still `partial` 54 s after the return, and complete with `search` after 99 s. The target is 60 s.
- In both storms `search_index_lag_seconds` equalled the age of the run. On 15 collectors, `incidents` took 19 s and was `partial`.
- With 15 collectors, 5.1M messages/s is not the limit, which was not found. More than 1,000 hosts were not run.
