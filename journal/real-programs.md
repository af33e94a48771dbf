# Making the stand-in as awkward as a real program

## Problem

On a real Go application `90afa06` stated wrong causes at confidence 1.000 for whole classes of failure that the simulator could not
produce: aborted calls, recovered failures, shared calls, pauses and failovers.

## A real application

`examples/routes` has those traits by using the ordinary libraries (`net/http`, `singleflight`, `gobreaker`, `otelhttp`).

| choice | alternative | reason |
|---|---|---|
| Both ends name a request by its connection and its index on it | An id in a header, as the nginx test has | The product proposes fields from undescribed bytes, so a header would show it the truth. |
| The application only logs; `kilnsim truth` builds the workload | The example imports the truth packages | A `replace` of the main module would break the example at every change of its `go.mod`. |
| A file client for the OTLP exporter | `otlptracehttp` and a Collector | It would add gRPC to the build, for the same bytes. |
| Root | A user namespace | tcpdump 4.99 failed there while dropping its privileges, also with `-Z root`. |

The first score was 9% `stated-cause` with 91% of the confident causes wrong. That was a fault of the converter: hidden failure types are
not in the protocol, and its profile lacked `failure: true`. With it, the product of that moment (`712a4cc`) had 93.3%, and 3.9% of its
confident causes were wrong. The run also found a wrong answer that no simulation had: `--component` missed an HTTP reply whose caller only
the model decides.

## Traits in the simulator

Each trait is a function that rewrites any application, so random applications get it too. They are scenarios, and `real-program` has all.
They are not in `full` and `storm`, which the targets and the earlier figures refer to.

**What changed in `full` and `storm`:** a failure whose retry succeeded is no longer the true cause of a later one, and no longer supplies
the `reason` on the wire. The old truth shared the product's mistake, and rewarded it. Nothing else changed in behaviour: the measured properties of
signalling (seed 1) and of twelve random applications are the same as before.
A follower's `stated-cause` now also needs its link to the shared call, but these scenarios have no follower.

Scores when the scenarios were new (`e3eb22a`, 18 hosts, seed 11), as `stated-cause` and wrong causes among the confident ones:

| scenario | signalling | random |
|---|---|---|
| `full` | 100%, 0 of 65 | 99%, 0 of 73 |
| `worker-pools` | 100%, 0 of 63 | 94%, 0 of 71 |
| `mutexes` | 98%, 0 of 118 | 83%, 2 of 162 |
| `retries` | 100%, 0 of 38 | 95%, 0 of 108 |
| `single-flight` | 25%, 3 of 6 | 51%, 8 of 47 |
| `batches` | 69%, 0 of 44 | 80%, 0 of 81 |
| `parallel-starts` | 100%, 0 of 71 | 97%, 1 of 79 |
| `send-delays` | 99%, 0 of 62 | 88%, 4 of 66 |
| `aborts` | 100%, 0 of 16 | 87%, 3 of 76 |
| `refusals` | 92%, 1 of 258 | 96%, 3 of 203 |
| `breakers` | 100%, 0 of 295 | 83%, 3 of 231 |
| `pauses` | 100%, 0 of 74 | 87%, 1 of 36 |
| `healthy-profile` | 100%, 0 of 11 | 98%, 0 of 47 |
| `healthy-profile-only` | 18%, none confident | 52%, none confident |
| `real-program` | 97%, 4 of 478 | 76%, 7 of 200 |

What did not work at first:

- When a whole fanout was retried, the truth kept the first failure of a member whose own retry had succeeded, if another member then failed.
  That is a recovered failure, so recovery is now by callee. The fault was found through five confident "errors" of the product, and the fix
  raises its score in `retries`; `full` and `storm` retry no fanout.
- Pauses at random times almost never caught a call between its send and its reply, which is the hard case. Half of them now follow a send.
- Outages of 60 ms at 0.03% of the calls produced no refusal between hosts in 6 s of 12 hosts. They are 100 ms at 0.05%.

`controller-death` still lets callers wait for their timeouts after the reset, so that its figures stay comparable. In `failover` they abort.

## Failover

Making the host of a component a function of time would have touched every use of it. A standby is instead a second instance with the same
name and wire id, and only the choice of a receiver depends on time. The live hosts add and remove the service address, and send a gratuitous
ARP. A SYN that is sent while nobody has the address is lost, so one shared connection then stalls for TCP's retransmission time: in one run 94
queried failures were timeouts within 2 s of the switch. The simulation does not have this effect.

The first live truth attached a tap's sighting to the receiver's own log entry. A message that reached the tap of a dead process therefore
counted as missed, and the scorer reported `loss_not_reported` at random. The log now answers for such messages from its packets alone.

The opposing-route lock of `full` expires and has no field that both requests share, so it cannot be declared, and `lock-holder` is 0%
there. Giving it such a field would have made `full` easier. `locks` has the lock that a request releases.

Seeds used here: 1, 2, 11, 12, and 101 to 103 in the CI gates; recordings 1 and 101.

In a later live failover (6 hosts, 373 selected failures), every query after the first 2 s but two had the right cause, and none in the first second.
144 of the 159 wrong causes were calls that the application had written to that stalled connection: they timed out after 20 ms, and reached the
wire a second later. They lie beyond the half second that `stated-cause-outside-switch` excludes, which was 60%.

That miss repeats in every run of `kilnsim demo --scenario failover --host-rate 2500 --load 20s --failover-span 25s`. A SYN is lost while no host has the service
address, and the kernel repeats it after 1 s. That has two effects, both beyond the half second:

| effect | share of the wrong causes in one run | why the solver fails |
|---|---|---|
| A captured host's calls wait in the socket, time out, and reach the wire a second later in a few packets | 25% | The run lacks its call, and ends in a hidden failure instead |
| The client's requests of that second reach the standby at once, and their calls time out in the overload | 75% | Hundreds of equal runs start within a millisecond, and the search is cut short |

Four further runs gave 21% to 25% outside the second of the switch, and 356 of 359 for requests that start over 2 s after a move or over 0.5 s before it. Of 994
confident causes 6 were wrong. Not built: spreading the held calls over the second of the handshake. Their order is known, but their times only to about 25 ms, and
many have no field, so the stated call would rarely be the right one; and the observation of a tile would have to read four tiles on each side.

Simulated, on seeds 9601 to 9608 at 18 hosts, `stated-cause-outside-switch` is 99.4% for signalling and 92.1% (69 to 100) for random applications, which reach 91.4% (82 to 100)
without a failover. Of 2,689 confident causes, within the switch and outside it, 4 were wrong.
