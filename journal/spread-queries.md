# Spreading a window over the collectors

## Problem

A window of 2,000 messages at 600 hosts reads 1,430 tiles and took 0.9 to 1.1 s on separate machines, against a target of 400 ms. In one
process it needs 1.9 CPU s: half decodes tiles and decisions, and the rest is flat and led by cache misses. A collector has about four spare cores.

## Options

| Option | Outcome |
|---|---|
| Divide the selected messages, and let each collector build whole traces | Not built. A third of the traces touch most of the tiles, so the decoding would be repeated. |
| Divide the hosts: scans and lookups run where the tiles are, and return probes and runs | Chosen, for large queries only. Small ones would pay a round trip for each hop. |

`90afa06` had such lookups, and they were dropped for three reasons ([derived-records.md](derived-records.md)).

| Then | Now |
|---|---|
| Each collector needed its own snapshot of the coverage | An output carries its inputs, like every other result. A worker whose output is invalid loses its hosts. |
| Each new field broke the codec of runs | `codec.NewReflected` codes every field, and the name of the service holds a hash of the types. `encoding/gob` was not tried, since it compiles the types for each stream. |
| 23,000 calls | About 180, in four lanes for each worker. |

## Result

Four local collectors of four threads, just restarted, seed 77, four queries for each build, one run on a busy machine:

| | Load average | Wall ms, median and longest | CPU ms of all | Calls |
|---|--:|--:|--:|--:|
| One collector | 14 | 724, 1,098 | 3,025 | 638 |
| Spread, and with faster decoding of tiles | 28 | 367, 390; again 466, 478 | 2,345; 2,453 | 177 |

At a load average of 46 the spread query took 1.2 s. The phases at 23 were: selection 30 ms, lookups 200, trees 50, links to other requests
20 to 57, checker 15, JSON and zstd 70. Coding the runs costs about 150 CPU ms on each side, so the total did not fall to the 1 s that we aimed for.
The links read tiles that only a worker has cached.

| Tried, with two runs of 12 queries each | Median wall ms | CPU ms |
|---|--:|--:|
| As built | 387, 421 | 2,307, 2,443 |
| Ten lanes for each worker | 420, 421 | 2,611, 2,722 |
| No host for the collector that has the query | 415, 484 | 2,720, 3,018 |
| Both | 376, 612 | 2,660, 3,421 |

On four separate collectors, windows went from 0.9 s to 0.55 s at the median and 0.73 s at most (seed 77, one run), so the target is missed.
At 5M messages/s on eight, 23 of 26 missed the deadline. A worker then counted as slow after 150 ms, and we suspect that one busy collector
took all hosts back. That limit is now 2 s; the run has no profile of its windows.

A dense selection assembled a run once for each of its selected events. Skipping those that a known run holds took a `timeline` of a busy
host from 5.7 to 2.3 s of user time, with the same output.
