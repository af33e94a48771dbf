# What the model cannot know

A trial on a new application gave confident wrong answers wherever the model lacked a part of it. The solver's probabilities weigh only
the explanations that the rules allow. `tests/adoption` reproduces each case with handlers in simulated time, OTLP spans and generated packets.

## A proxy without spans

| option | result |
|---|---|
| No rule (before) | 0 of 53 causes right in the test, since the proxy's reply is unmodeled. |
| Insert invented activations into the profile, and mine | Not built. It would invent delays, and mining takes two upstreams for a fanout. |
| **Derive its rule from those of its peers, with their counts and without delays** | 53 of 53 causes, and all calls right, in eight topologies. 900 of 900 traces through a real nginx. |

I first assumed that a proxy forwards the type that it receives. The project's own nginx test rewrites the path, so a call that nothing else handles
may now be forwarded as an entry call with the same fields. Those branches get no counts, since the type may instead be an endpoint that the profile lacks.
If the whole chain behind the proxy is hidden, its causes are right but not confident: the proxy may have replied by itself.

## Undescribed traffic

| option | result |
|---|---|
| Mark the host's tile `not_understood` | Not built. Every trace of the host would be partial, and every cause at most 0.5. |
| Cap every run of a component that has such a peer | Not built. It needs no packets, but doubts requests that make no such call. |
| Link the remote component as a hidden one | Not built. A message between hosts must never be inferred. |
| **Match the undescribed packets to the runs that are active at that time** | Traces with the call: 67 of 79 confident before, 0 after. Traces without it: 70 of 78 stay confident. Causes that pass captured failures: 28 of 28 stay confident. |

The packets are selected in a second pass over the tile, only on sites that have such a listener. So no stored record changes.
Rules omit the calls that cannot be observed, since the solver otherwise has to explain their absence.

## A release with other hidden calls

Only timing can show one. A single run cannot: 2% of healthy delays are 5 to 100 times the median. The test lets other runs of the handler vote.
It runs at query time, since the tile does not solve leaf runs and quiet runs, which are the typical victims. Traces with a `timing` mismatch, on seed 101
(12 hosts, 1,000 messages/s), none of which has a stale model:

| step | no-fault, random (100) | storm, signalling (126) | concurrent, signalling (100) | slow-dependency, signalling (117) | real-program, signalling (151) |
|---|--:|--:|--:|--:|--:|
| +1 or -1 votes, 8 needed, at most 3 a tile; the host's median slowdown excused | 7 | 109 | 20 | 55 | 35 |
| A usual interval ends the vote; tiles 1 to 8 s earlier must agree; only confident and sequential paths | 0 | 45 | 0 | 0 | 0 |
| The slowdown of any other component excuses up to a factor of 3 | 0 | 7 | 0 | 0 | 0 |

The changes of the second row were measured only together. The 7 are intervals that take 2 to 2.5 times as long in a scenario whose machines are twice as slow, on a host
where nothing else shows that. No other outage scenario of either application has one, nor has a recording of `examples/routes` (seed 3, 225 traces, with either model).
In `tests/adoption` the test marks 95% or more of the requests of a host that has added or removed a call of 1 ms, from 8 requests a second on.

That vote needed near unanimity, and so failed wherever delays vary widely. With exponential delays of 3 ms it marked 0 of 293 requests of a release that doubles the median.
It is now a sequential test of the median: +1 beyond a factor of 1.5, -2 below the profiled median, from -8 to 12. With 60 queries:

| step | added call, exponential (293) | removed call (299) | storm, signalling: marked traces (85) | its confident causes (70 without any test) |
|---|--:|--:|--:|--:|
| Test of the median | 274 | 145 | 22 | 59 |
| A short interval loses only 1 vote | 274 | 283 | 22 | 59 |
| The component's other handlers excuse a slowdown too | not measured | not measured | 13 | 63 |
| One timeout no longer ends the test, but 20% do; rare paths and weak evidence read no other tile | 257 | 283 | 24 | 52 |
| 5% do, and at least two | 257 | 283 | 15 | 60 |

The marked components of the storm take 2 to 5 times as long as in the profile throughout, so the answer names overload as the other reading.

Reading earlier tiles on weak evidence made answers name distant expired time, so the test now leaves the adjacent tiles only with two votes. That raises the least
rate from about one request a second to about eight. The measured time in the text depended on which runs had voted, and was removed. Naming the uncaptured time before a
capture whenever the vote reached it made 11 of 60 answers of a healthy workload partial, so it is not named: importing that time can add or remove a mismatch.

Wrong guesses:

- Intervals that end in a failure must not vote. A failure of the added call takes as long as one of the known call, so it ended the vote: 0 of 311 were marked.
- Intervals were first identified by their last message. The success and the failure of one handler then excused each other as a slow machine.
- I allowed one profiled transit for the way between tap and application. Kernel recordings of an idle Python service take 150 to 275 µs more than their profile, whose transit
  is 20 µs, and were marked. The allowance is now at least 250 µs.
- A stall first counted as an outage. That hid every added call of over 20 ms, and the earlier tiles exclude outages without it.
- Voters need a reply within the next tile, so that the test reads no further. That selects fast runs, and a device of 172 ms seemed to take 69 ms.

On the accuracy gate's storm (signalling, seed 101, 240 failures), 176 causes are confident without the test and 136 were with it. A first timeout among fewer than 20 voters
now ends the test (158), and the slowdown is measured on 7 runs of each handler instead of 3 (166). Excusing a factor of 6 gained nothing. Letting the handler's own intervals
excuse it gave 167, but would hide a release that is slower throughout.
A rare handler of another storm was then marked only with the time before the capture, which `TestRemovedRangeIsNamedOrIrrelevant` rejects. The vote now spans 3 s instead of 8 s (2 s
missed 21 of 25 requests at 8 a second), and a promising one starts again with the slowdown of three tiles. Only both together passed. That makes such a dependence rarer, not impossible.
Tuned on seed 101 of both applications, on that test (seed 22) and on `tests/adoption`.

### Quiet and slow handlers, and recent releases (`stale-timing`)

Traces that lack a hidden call and a mismatch, in `TestReleaseIsAMismatchWithLittleEvidenceNearTheRequest`:

| case | before | change | after |
|---|--:|---|--:|
| One request a second | 51 of 51 | Read up to 40 s back while every voter deviates | 45 |
| | | Read that far while the votes are not negative. Half of the voters of a 1 ms call deviate too little to vote | 2 |
| A handler of 700 ms | 180 of 240 | Voters may reply as many tiles later as the tested run did, which awaits no further tile | 1 |
| A call that was removed 1 s earlier | 117 of 117 | No fault makes an interval short, so a short one needs no test of its onset | 0 |
| A call that was added 1 s earlier | 80 of 80 | None. Its timing is that of a slow period, which must stay confident. A restart's new connections could tell them apart, but a reboot or a failover has them too | 80 |
| A call of one request in five | 40 of 255 | None. Its timing is that of stalls of the known call | 40 |

The last two are expected failures. On `full`, `storm`, `long-activations` and `slow-dependency` (both applications, 12 hosts, seeds 101 and 102), every score is unchanged.

`TestRemovedRangeIsNamedOrIrrelevant` later found a mismatch that only a capture without its first 4.5 s had: 12 net votes of 92, where the whole capture has a timeout among the first 6 voters.
Undoing any one of the changes above did not end it. Naming the uncaptured time of such a vote made 2 of 30 live answers of a storm partial, with a right model. A vote with over 5 voters for each net vote is now no mismatch. With 2 to 4, `TestAddedCallIsFoundAmongWidelyVaryingDelays` fails; with 5 it finds 72% and 75%, against its limit of 70%.

## A single delay of a hidden step

Estimated times spread an 80 ms stall over all hidden steps, and the `stall` link named the outermost callee with confidence 1. The trace now lists the
components that can have spent it, and the link has at most the confidence of its cause.

## Detailed rules: mismatches, as of `5f4e611e`

For `timing`, the median of 12 or more requests of the handler within 40 s, each answered within 3 s, must differ from the profile by a factor of 1.5 and by 250 µs.
A slowdown that other handlers of the host share does not count, nor does one with frequent timeouts or blocked flows, or one that began within the last 8 s. So a
hidden call is not found if it is short, if few requests make it, or if its handler has under about one request in 2 s, and a component that stays overloaded is reported like a new release.

A single wait that exceeds every plausible delay by 20 ms is listed in the trace's `unexplained_delays` if hidden steps precede it: the `step` that ends it, its `host`, its least
`duration_ns`, and the `components` that can have spent it.

The rules omit a message to another host that no protocol describes. The build warns of it, and `model show` lists it under its rule. A component without `ports` is
recognized only if a caller on another host lists it in `peers`, or has such a message for it.
