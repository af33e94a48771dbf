# A complete answer never changes

## Problem

A selection named only the missing ranges of its own tiles. Whether a tile is understood, and even which events it has, depends on other
tiles and on peers. While those were unflushed, an answer could be `complete` and later `partial`. One case was known: an interrupted
capture. `c85761f` had patched a second, the wrong filter, by stretching the unflushed range back over stored time, which broke another promise.
A test that delivers tiles in four orders (in order, peers late, own backlog, own hole) covers the kind. The others of it were a wrong tap
whose peers are late, a hole before a silence, a RaSTA silence, and an HTTP body that is cut seconds after its header.

## Naming what is awaited

| Option | Result |
|---|---|
| A reason `undecided` on the stored range | Not built. It needs an exemption in the checker, and a search cannot probe such a range to see whether its entry is stale. |
| Name every transient range of the observation | Not built. The search for a time-shifted copy reads 2.25 s ahead in 2% of the tiles, so most fresh queries over 600 hosts would be partial. |
| Name those within the usual lookahead, and later ones only where a diagnosis marks them (chosen) | No new reason, and the rule `wrong-missing` is unchanged. |

A partly flushed tile first named all that it awaited. The checker then failed three schedules, because it masks only the named part of
a tile (8014, 8016, 5272). Such a tile now names only its own rest, which suffices to keep the answer partial.

## Interrupted or idle

If every tap stops between two exchanges, no past packet tells an interruption from an idle site.

| Option | Result |
|---|---|
| The agent attests that its tap was running | Not built. A mirror port cannot attest it, and a capture file does not keep the flag, so a cluster and its export would differ (P7). |
| Every silence after traffic awaits its end | Not built. One request on a quiet host would make answers partial for 10 s. |
| Never name a silence, only its end | Loses the detection on files. |
| Await only after a sign that the host is not idle (chosen) | Below. |

Hosts that name the middle of a 3 s interruption, of 12 for one tap and 72 for all taps (seeds 41 to 44, on which the signs were chosen):

| Messages a second | Before, waiting for nothing | Unacknowledged payload, or packets at peers | Also a frequent timer |
|---|---|---|---|
| 100, one tap; all taps | 10; 47 | 10; 38 | 10; 47 |
| 400 | 12; 70 | 12; 69 | 12; 70 |
| 1,500 | 12; 72 | 12; 72 | 12; 72 |

An application without timers, whose taps all stop while every payload is acknowledged, now has only the end of the silence named.

The new fault `mirror-pause` found that an interrupted tap was also taken for clock skew (8029, 8032, 8037). Treating every silence as absent
coverage was rejected unbuilt, since a forward clock step leaves one too. A sequence jump tells them apart.
The mutant `forget-awaited` was caught in 4 of 4 schedules.

## Round trips under skew

The 9 s refusals were blamed on the offset search. A test with 20 ms for each batch of exchanges showed otherwise: at 1.9 s most rounds came from
`findClock` and from the search for a message's other end, one tile at a time. Six queries on each of the three fault workloads:

| Skew | Rounds before | Time before | Rounds with a prefetch of the slots around a skewed peer | Time |
|---|---|---|---|---|
| 0 | 20 to 58 | 0.19 to 0.36 s | the same | the same |
| 1.9 s | 55 to 227 | 0.34 to 1.67 s | 21 to 73 | 0.13 to 0.54 s |
| 2.5 s | 37 to 179 | 0.25 to 1.56 s | 26 to 68 | 0.17 to 0.72 s |

Prefetching the offset searches of the reference hosts saved no round, and was removed. In a real schedule (5272) the offset search had another
cost: its result lacked 10 s of future tiles, and each use confirmed them with one round of watermarks a tile. It now stops at the first range with
an unflushed tile. The longest query on a healthy collector fell from 4.3 and 3.6 s to under 2.8 s in one run.

## A segment across a takeover

Sealing idle time tile by tile would let the cluster accept or reject each segment whole. It was built and removed: an hour's pause became
14,400 segments, and a test bounds their number. The collector now answers `partly_owned`, and the agent keeps the packets as rejected.

The checker changed in four ways, by the author of these fixes, so they need another reader:

- A `partly_owned` segment must be as durable as a stored one, and needs a competing epoch. It promises only the time that no other epoch has.
- `not_understood` may name acknowledged time of a host within 250 ms of its paused mirror.
- An uncovered segment that is on a disk, and was never acknowledged, makes its range `not_captured` for the oracle too (8024).
- A mask now also hides downtime whose segment had not been sent (507). That history had 15 false alarms, and 126 partial answers are now compared in
  every byte instead of 106.

On seeds 8301 to 8306, `short-missing` was caught in 2 schedules before these changes and in 3 after them.

## Fault runs

On a 32-core machine at a load average of 15 to 45. `mirror-pause` is drawn last, so a seed keeps its earlier faults.

| commit | seeds | passed | failed |
|---|---|--:|---|
| `bb27319` | 8001 to 8037 | 31 of 37 | 8014, 8016, 8024, 8029, 8032, 8037, as above. Each passed after its fix. |
| shortly before `91910ef` | 8038 to 8077 | 39 of 40 | 8071: a window that was prefetched before an import was cached under the version after it. Fixed in `8dc57d3`. |
| `acbcf31` | 8201 to 8274 | 74 of 74 | |
| `9acdce1` | 8401 to 8474 | 74 of 74 | |

The figures [below](#measured) are those of the last row. The earlier failures 31, 286, 5224, 5243, 5246, 5272 and 5332 passed
once each with the first fixes. Seed 8101 passed with each of the five upgrades, near `8e38d0c`.

The refusals under skew were not gone. With a whole schedule pinned to two cores that other work also used, `availability` failed in 3 of 5 schedules
before (31, 286, 319, 346, 507) and in 2 of 5 after. In a second run 31, 286 and 319 all failed, and all passed without their skew, within 3.3 s.
What remains is processor time: fresh partial results are derived again for each set of watermarks, and repair took 2.7 s of the 12 s of
seed 286, a third of it in `findShift` and a third in the skew test. [Fresh queries under clock skew](skew-cost.md) continues from there.

## Detailed rules: partial answers, as of `5f4e611e`

A call is provably unanswered once its connection is reset or closed, or once the captures cover the model's longest activation
(40 s by default) after it without a reply or a loss that could hold one. If the captures end before that, `--failures` is partial.
An aborted call is selected at its own time, and a refused connection by the type of the call that it stands for.

Only `--host` reduces the hosts that are scanned. A query is partial while a scanned host lacks a part of the window; with `--component`, only if that
host can run the component or one of its peers, or shows that every tap lacks a port. In a query of all hosts by `--type` or `--component`, a host without a match counts as
understood if the same 250 ms of its own tap and of its expected peers show no fault; `--host` applies every test.

A message is explained from the captures of its hosts up to 0.85 s on either side, so a trace near the first or last packet is
partial. Some searches go further: up to the longest activation for a reply or its call, up to 120 s back for the start of a long
run, and up to 125 s back for an earlier transmission on an idle connection. They make an answer partial if they meet data that can still arrive, has expired or is not understood, or if the end of the captures
cuts the trace off. Time that was never captured merely ends them, so importing it later can change a complete answer.

A cluster fixes each agent's *watermark*, the end of what it has acknowledged, when a query starts. For a running agent it waits up to 2.5 s and starts
again. So does a slow query about the last 7 s, as under clock skew, until at most 5 s after it began.
A partial answer is the one that the capture files give if they end at those watermarks, so:

- Once the named ranges have arrived, a repeated query can follow a trace further and name others.
- The end of a named range can depend on the watermark of a host that is not named.
- A named range can lie after the window, or on a host that the filter excludes, if it decides whether the window is understood.
- A silent agent also makes answers partial whose traces avoid its host, since only its tap can repair a peer's loss.

A query also starts again if an import, an expiry or a failing collector changes its coverage, and is refused after three attempts.

## Measured

`kilnsim faults --schedules 76 --parallel 4`, which starts with each kind of fault twice, on a shared 32-core AMD EPYC virtual machine,
with the previous release (`170a731`).

| measure | value |
|---|--:|
| Schedules without a violation | 76 of 76 |
| Schedules with a skewed host; with a paused mirror port; with damaged derived records | 14; 8; 31 |
| Acknowledged segments lost, duplicated or left with under three copies | 0 of 15,281 |
| Acknowledged holds lost | 0 of 6,186 |
| Complete answers that differ from the oracle | 0 of 4,561 |
| Searches that differ from the oracle | 0 of 659 |
| Partial answers | 2,821 |
| Violations in them: `wrong-answer`, `wrong-missing`, `trace-invariant` | 0, 0, 0 |
| Share of the final queries' tiles that came from stored decisions | 97% |
| Time of a query: median, p99, longest | 32 ms, 2.8 s, 9.0 s |
| Refused queries; queries whose own collector was impaired and gave no response | 316; 438 |
| Those of them that violate `availability` | 0 |
| Longest wait for an acknowledgement after a death | 0.46 s (10 deaths) |
| Bad requests accepted; slowest refusal | 0 of 92; 42 ms |
| Peak memory of a collector | 411 MiB |

Eight more schedules passed with all their processes confined to two cores, and so did one of each of the five upgrades
from the previous release. Of 38 more at a load average above 70, one had refusals under skew.

With 60 hosts, of which one had 14 times the mean bytes, the busiest of 12 collectors stored 1.14 times the mean in one run on the same machine:

```sh
kilnsim faults prepare fixture --hosts 60 --duration 64s
kilnsim faults --fixture fixture --faults hot-host --collectors 12 --schedules 1
```
