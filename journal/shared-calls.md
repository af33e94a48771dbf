# Mining aborts, shared calls and resources

Tuned on `examples/routes` seed 1, and on the scenarios single-flight, batches, aborts, real-program and healthy-profile-only with seed 11.
The solver changed between the accuracy figures of one comparison, so they do not isolate the model's part.

## Aborts

An unanswered call was either a timeout or the end of the profile, so a caller's failure reply became a parallel branch. Alignment now also reads it as
aborted, at a cost. A profile rarely has the time of the abort: it is put one reaction before the next send. A constant reaction of 50 µs gave
one-bin histograms, so the reactions of the handler's replied calls are used in turn.

Wrong guess: a reply that was sent but never received proves a timeout. One such abort at 7.8 ms hid ten real timeouts at 100 ms, and the mined rule gave
95.2% stated-cause; counting only replies that arrived gave 96.6%.

## Shared calls

| version | followers found in signalling single-flight (2,851 in all) | false ones under worker pools, mutexes and retries |
|---|---|---|
| A wait of eight lags that ends within a quarter of itself; a key field is required | 0 | 0 |
| The same test against exchanged durations, any key or none | 1,896, mined | 0 |
| Alignment completes a static handler with another activation's call | 2,851 | 0 |

The first version failed because the key travelled in opaque bytes, and the call was hardly longer than the lag. Followers in parallel branches and loops
are found only with structure: of one random handler's 4,773 joins, mining found 840.

## Resources

A lock is mined by replay: its conflicts must find it held, and its acquisitions must not. On the real application that gave the key, the owner and the
release, and the breaker's threshold of 3, without a declaration. Six simulated applications without locks gave no resource. Mined resources are used
at once, with their replay counts as evidence, because a site that has no structure file would otherwise never get a link.

## Equal branches

Expectation maximization over field values was rejected on paper: from a random send order the delay statistics lock in the wrong assignment first. Instead,
if a trigger field determines the set of values of the equal messages, they are ranked by each value's mean send position. Otherwise send order is preferred.

## Replies that the profile lacks

`RouteRefused` was given to `ReserveRoute`, because it shares `RouteRe` with `RouteReserved`. Preferring the protocol's order, together with guessed failure events, raised stated-cause
without any profiled failure from 28% to 47% for signalling, but lowered it from 60% to 33% for a random application. A name now wins only if it starts with the whole
name of the call: 47% and 60%.

## Build time

1,000 optional calls took over 40 s in data flow, and take 0.5 s with pre-order positions and member lists. The previous YAML library needed 4.6 GB for 200 KB of
brackets and 11.9 s for 65,000 enumeration values; the node tree of `go.yaml.in/yaml/v4` takes 0.06 s to refuse the first, and the whole build with the second 1.4 s.

On the real application without structure and without profiled failures, stated-cause is 6% (65 of 1,014), none of it confident: 73% of the origins are hidden
failure types that no input names. Rejected: guessing among eight replies instead of four gave 79, and an invented failure reply for each hidden call then 200, but
confident wrong steps rose from 1 to 151 and 244. A structure that names the hidden replies gives 97%.
