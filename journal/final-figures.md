# The figures of this release

[Benchmarks](../docs/benchmarks.md) and [Accuracy](../docs/accuracy.md) have the results. The figures of earlier releases that were not measured again are in those pages at `5f4e611e`.

## The order of work in a storm was kept, without a gain at full size

| seed, three alternating runs | `0770c182` | with [that order](storm-priorities.md) | largest collector, GiB |
|---|--:|--:|---|
| 70900, `ee4a9ff2`: right cause within 1 s, partial answers included | 0 to 5.6% | 6.6 to 11% | 3.6 to 4.0; 6.2 to 7.5 |
| 53001, `9e2f2e7e`, with bounded pauses | 1.5 to 3.8% | 1.3 to 2.8% | 3.8 to 4.2; 4.7 to 5.0 |

Owners by cost (not merged) against `70681147`, on seed 70900 and a disturbed machine: 0 to 2.0% against 0 to 3.3%.
The miniature's rise from 7% to 92% did not predict any of this. Presumably the deltas lag at full size, which no order of decisions can repair; that was not profiled. It stays, since it helps
where a storm needs only somewhat more cores than there are. What would help at full size is not built: one streaming pass, solving each run once, and classes of equal requests.

## Windows on a healthy site

Windows took 3.4 to 5.0 s at p99, against 0.6 to 1.6 s in `0770c182`. I suspected the new yielding of long query tasks. One run each on another machine does not support that:
`5f4e611e` took 1.5 s at 16.8 cores, and `f946c4bb` 0.9 s at 18.2 cores. The window phase uses 21 to 22 of the 24 cores, so it probably depends on the speed of the machine.

## Healthy scenarios against `0770c182`

30 scenarios, both applications, seeds 70501 and 70502, 10 hosts, at `8b0f3f3e`: 4,576 right causes of 5,183 against 4,522, and 2,336 exact traces of 4,585 against 2,341.
Single workloads lost up to 7 of 156 causes (`real-program`, random). In `mutexes`, random 70502, exact traces fell from 35 to 15 of 72: a hidden callee that answers far too late now passes for one that hangs, so its reply is absent.

## Real outages

On a first set of recordings of `examples/routes`, made on a loaded machine, 200 queries of `host-death` and of `link-interruption` had not ended after three minutes, and were stopped.
The published ones were recorded again on an idle machine with 25 queries, which took 4 to 27 CPU s.
