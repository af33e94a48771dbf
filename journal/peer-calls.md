# Calls between collectors

On 600 machines a failure query cost 4,400 HTTP/2 requests for task batches and 700 for reads. Each batch had its own JSON header,
heartbeats and 100 µs timer, and each query found out for itself that a collector was dead.

Unless stated, figures are from 12 collectors with TLS and `GOMAXPROCS=2` on four cores of a shared AMD EPYC virtual machine (load
average 30 to 130), 600 hosts at 500 messages/s, and `--presolve none`. The two builds differ in the transport and in admission.
Their answers were byte-identical.

## Design

`internal/rpc` multiplexes calls on one upgraded connection per peer. gRPC and yamux were considered and not built. One stream of either
per call has the per-request state that we wanted to lose, and one long stream still needs our call ids, cancellation and
liveness on top. `net/http` supplies the port, TLS and roles, and TCP the flow control.

Three alternating runs. The faulty collector is the catalog leader, and takes no queries; costs are those of the other eleven.

| | Before | After |
|---|---|---|
| Cold failure query, CPU s | 3.15, 2.89, 2.87 | 1.61, 1.50, 1.84 |
| Its median wait, ms | 1,032, 921, 973 | 529, 484, 597 |
| Its peer reads | 246, 259, 255 | 92, 91, 92 |
| Its traffic | 3,800 HTTP requests for tasks | 4,700 writes, counting both directions |
| Cached query, median, ms | 24, 19, 26 | 11, 10, 18 |
| The same, one collector stopped for 40 of each 100 ms | 42, 50, 40 | 42, 16, 27 |
| Stopped for 240 of each 250 ms | 208, 224, 242 | 116, 159, 163 |
| Stopped for good, longest of 30 queries | 1,331, 1,308, 1,284 | 536, 506, 524 |

## Coalescing

| Writer | Writes for the 8,300 calls of a cold query |
|---|---|
| Token bucket of 1,000 writes/s for each connection, burst 16 | 15,060, 15,018 |
| `runtime.Gosched` before each write (chosen) | 5,108, 5,141 |
| The same, but sleeping 1 ms above 1,000 writes/s for each collector | 5,001, 4,858 |
| The same with 3 ms | 5,114, 4,812 |

We expected the rate limit to do the work. It almost never applied, since the calls spread over 264 directions, and Go runs a woken
writer before the goroutines that would add frames. With a burst of 4 it also added 1 ms to each call of a chain. The yield coalesces
less when processors are idle.

Presolving waits 10 ms for other frames. With 60 live hosts, 38,000 calls took 15,100 and 18,900 writes. Flushing all connections on a
common tick gained nothing: 15,800 and 17,600 at 25 ms, and 17,700 and 17,900 at 50 ms. On 12 real collectors with 600 replayed hosts,
31,000 calls/s took 23,000 writes/s, and writing and reading frames was 4% of the profile. Fewer exchanges for each tile would gain
more than any writer can.

## Hedging

A duplicate task is expensive, since the next owner has none of its inputs. So a call is duplicated only if it is an outlier against
the *other* peers' recent peaks, which include their pending calls: a cold query is slow everywhere, and is hedged about 5 times in
8,000 calls. A collector that has lost 40% of its time is not worth hedging, and is not. Tasks that may be waiting for an agent are
not timed.

Silence makes a peer suspect but leaves its connection open, because handshakes caused the earlier [collapse](overload.md).
`TCP_USER_TIMEOUT` replaces the connection only when the peer's kernel is silent too.

## Reads

The confirmation of a range against takeovers now travels beside the read instead of after it. We rejected letting the collector that
acknowledged a segment vouch for it: a claim can split that segment under a catalog version that this collector has not seen.

No segment with packets crosses a tile, so adjacent tiles never fetch one twice, and there is no read-ahead. Looking in the local index
first was 4.6% of a real cluster's on-demand profile, and three reads in four find nothing there; they now skip it. That gain was not measured.

A read that waits for an agent now blocks on the holders rather than polling all collectors. Freshness did not change: with
`kilnsim demo --hosts 12`, the median was 1.41 and 1.52 s in the first release and 1.42 and 1.45 s now, and the maximum 1.8 and 1.9 s.
It is set by the later capture that a solution reads.

## The catalog check

`SyncCatalog` needs no leader, and the last row of the first table includes it. It costs the cluster 2.2 ms of CPU time, also for a
query that is then refused, so beyond 100 a second queries share a check. It stays on HTTP, or a new collector could never become
ready among voters of the first release.

## Rolling upgrade

We first accepted that the two releases cannot read from each other. The fault harness showed what that means: the first upgraded
collector of three reported acknowledged data as unavailable. Reads now fall back to the first release's HTTP routes.

## Against gRPC

The first design had never been measured against a library. `journal/library-comparison` in commit 0f6b596 is a module that does so: mutual TLS on
loopback, raw bytes on both sides, gRPC 1.85.0 with 16 stream workers and fixed 16 MiB windows, four cores of a virtual machine with a load average
near 20. *One stream* multiplexes calls with ids on a single bidirectional stream, and lacks cancellation, errors and reconnection, so it is a lower
bound for gRPC. Cells are CPU µs of both ends for a call, in three alternating runs.

| Workload | Own layer | gRPC, unary | gRPC, one stream |
|---|---|---|---|
| A chain of calls: 100 B, 2 KB back | 68, 75, 107 | 166, 221, 362 | 123, 144, 169 |
| 64 callers, the same sizes | 26, 28, 25 | 110, 97, 99 | 54, 51, 46 |
| 16 callers, 30 KB back | 175, 192, 191 | 292, 309, 316 | 272, 351, 237 |
| Copies: 800 a second of 15 KB | 270, 301, 298 | 723, 742, 862 | 610, 641, 633 |

We keep our layer: unary gRPC takes 1.6 to 4.3 times its CPU time. Part of the last row is our 10 ms batching, which gRPC has no option for. The
module was deleted afterwards, since its `go.sum` broke with every new dependency of the product.

## One of each

- **Calls.** `rpc.Method` is the typed call, and runs locally when the target is this collector. Progress, coverage, reads, confirmations, copies,
  derived records and search use it. Heartbeats, Raft and the two bulk routes of repair stay plain HTTP, on purpose: they must work between
  releases, and before a collector knows its peers' protocol. The fallbacks for builds before 90afa06 are gone; the catalog records the protocol
  version once every member reports it, and only then takes commands that an older replica would skip.
- **Hedging.** `hedge.Run` and `hedge.RunAdaptive` are one loop with two policies. `CallAll` became `hedge.RunAll` with a context for each call. That
  costs a goroutine for each call, which the earlier design avoided because a query made 8,000 of them; queries now make a few.
- **Failure detection.** The pings, the suspicion timers and the 25 ms monitor of each connection are gone. A peer is suspect after 350 ms without a
  heartbeat, where pings took 300 ms. A stalled connection is still replaced by `TCP_USER_TIMEOUT`.

## Costs that grew with the cluster

Sixteen local collectors took 5.9 cores for 120 hosts (seed 77), where three took 3.0, and made 7,400 calls a second instead of 800.

| Source | Growth | Change |
|---|---|---|
| Each collector asked every other for all watermarks, 14 times a second: 3,400 calls | collectors² × hosts | From five collectors on, the passes take the poll of one collector. Queries still poll themselves, since theirs must start after them. |
| Each tile made a call to every collector that owns one of its peers, with two goroutines and a timer: about 3,000 calls | collectors × hosts, up to ten calls a tile | The passes share one call for each peer and 10 ms. The frames of package `rpc` no longer wait for each other, which nothing else used. |

Afterwards the sixteen made 2,350 calls a second, and serving watermarks took 0.8% of their time instead of 3.4%. They used 3.9 cores where three used 2.2, with other gains in both.
