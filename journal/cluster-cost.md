# What more collectors and idle hosts cost

Measured on four shared cores of a busy machine, over loopback without TLS, with `GOMAXPROCS=2` and no query: the collectors' processor time over 12 s. Workloads have seed 11. Loaded runs varied by over 10%, and 24 loaded collectors nearly saturated the cores.

## Where it goes

| 72 hosts at 500 messages/s, one run | 3 collectors | 24 |
|---|--:|--:|
| Cores | 1.12 | 3.36 |
| Cores without any agent | | 0.75 |
| Peer calls a second | 790 | 7,990 |
| Of those: exchanges | 530 | 4,550 |
| Watermarks | 105 | 2,340 |
| Copies | 120 | 500 |

The target of 1.2 times is missed. With three hosts on a collector, a batch of exchanges holds about one, and each call costs about 0.2 ms, spread over system calls, wake-ups and its session. Most direct polls of the watermarks probably come from the search index, which opens a session for each request for entries.

## Changes

| Change | Result | Kept |
|---|---|---|
| One encoded heartbeat for all streams, padding skipped unparsed, no timer for idle probes, voters listed once | 24 idle collectors: 0.65, 0.68, 0.68 cores before, and 0.37, 0.37, 0.34 after, alternately. 0.11 of that was added by the probes and the count of voters just before | Yes |
| A read waits for slow holders, and asks the other holders before everyone | 10 and 12 requests become at most 3, with 10 collectors (`TestReadAsksOnlyTheHolders`). Not timed under load | Yes |
| Reuse the goroutines of served calls, since `morestack` had 3% of the profile | 12 collectors: 1.77, 1.93, 2.01 cores before, and 1.94, 2.00, 1.98 after | No |
| Fixed replica groups | Not built. Copies are 6% of the calls, and about 5% of the profile with their appends, of which groups could save half. They would also limit a repair to two senders | No |
| One frame for each peer | Not built. The frames of one connection already share writes, but there are 1.85 writes for each call and response, so few are ready together | No |

## An idle host

300 hosts without packets on three collectors took 1.45 cores, or 4.8 millicores each, against a target of 0.5. The observation of their empty tiles took 2.0 of that, and the four uploads a second most of the rest.
Uploading idle time once a second was not built: it saves at most a quarter, helps no host that has any packet, and delays every live query of all hosts by up to 0.75 s. The observation of an empty tile has to become cheap first.

## After all changes

With the same method, one run each, and with the engine's changes of the same day: 1.07 cores on 3 collectors and 2.96 on 24, or 2.8 times (3.0 before); 5.0 millicores for an idle host. The cost of a message was not measured at full load, and is not expected to have changed.

One `query.Task` replaced the three interfaces for exchanges, tiles and jobs. It saved 11 lines where the design review expected 300; a new kind now needs no service, request or bounds check of its own.
