# Simulator: meeting the stated conditions

## Problem

Accuracy figures mean something only if the workload really has the stated properties: a third hidden, 30 concurrent
requests, gaps near 200 µs, failing traces of 160 steps over 40 hosts, half of the causes hidden. Every run therefore
measures and prints them. All tuning below was against those measurements; no solver score existed yet.

## Decisions

- **One interpreter.** Handlers run in continuation-passing style on three runtime operations (now, schedule, send), so
  the simulation and live processes cannot diverge.
- **No invisible context.** An activation knows only the bytes that it received. A route that is not a described field
  travels in opaque bytes. This keeps live mode possible, and makes `few-fields` a matter of removing names.
- **Calibration by a pilot run.** One simulated second gives messages and open time per request for each source. Load is
  nearly linear in the rates, so the mean rate, hot hosts, service times and worker pools follow without iteration.
- **Worker pools follow the load.** One worker at 200 µs a step saturates at 5,000 steps/s, so a 20x host would measure
  only an unbounded queue.

## What the first versions got wrong

| measurement, 60 hosts unless stated | first | cause and change | after |
|---|---|---|---|
| signalling, hidden share | 38.5% | Every axle counter was local. A third became remote, and remote steps were added. | 33.1% |
| signalling, hidden causes | 36% | Barrier failures that a retry recovered were the largest cause. Fault rates were rebalanced. | 47% to 56% over three seeds |
| signalling, hosts per failing trace at 600 hosts | 62 | Peers came from the whole site. They now come from a region of 60 hosts. | 46 |
| random, hidden share | 39% to 61% | The estimate that accepts a candidate forgot hidden replies. | 31% to 35% |
| random, steps per failing trace | 24 to 157 | Small requests caused most failures, and sequential handlers ended early. Large handlers now fan out, and three quarters of the faults must lie in the main request. | 114 to 191 |
| signalling, 20x host | 46,323/s | The sources that grew had about 40 pilot samples. A second pilot runs at the new rates. | 50,071/s |

A retry loop at first cleared the activation's failure flag, and with it the failure of a sibling parallel branch.
Failures are now counted, and a retry subtracts only its own.

Scenarios at first filled their query quota with traces that the condition had not touched. That would have lifted
their scores, so they now have fewer queries instead (29 for signalling with `long-activations`).

## Misses

- Failing traces of random applications span 20 to 35 of 60 hosts, not 40. Seed 1 reaches 40 on 1,000 hosts.
- A hot host has 10 or 20 times the nominal mean. On 60 hosts the added requests raise the real mean, so the measured ratio
  is 7.9 and 12.1 for signalling, and 4.2 and 4.8 for random seed 1.
- The simulation is single-threaded, at about 130,000 messages/s. Its profile is flat, with garbage collection at 23%.

## Detailed rules: the workloads and the scorer, as of `5f4e611e`

Query windows keep 1.5 s from both ends of the captures, and their traces keep 1 s, so every answer should be `complete`.
An unanswered call is `optional` in a `failures` query. The simulator does not estimate `ambiguity`.

The `cause` of a failure message is the failure to which its handler reacts, followed back to its origin: a failure message, or a call that ended without a reply.
A step in the case of a call reacts to that call's first failure, a fault of the handler itself to none, and any other step to the first failure that no retry recovered.
A call that times out is the origin even if its callee was waiting for a further call.

| key | on | meaning |
|---|---|---|
| `timed_out`, `aborted` | a call | It ended by its timeout, or because its connection was closed or refused. |
| `not_sent` | a `lost` message | None of its bytes left its host: its flow was blocked or its connection refused. |
| `faults` | a failed call | Indexes of the faults that held up the call, its handler, any call below it or its reply, before it failed. |
| `recovered` | a failure | Its retry succeeded. |
| `unmodeled` | any step | Structure and profile lack the step that sent it. |
| `link` | an origin | `kind`, and the `steps` of other traces that explain it: the request that took the `lock`, the failures that opened the `breaker`, the failure of the `shared` call, or the requests behind which the call had to `wait`. |
| `faults` | the header | `kind`, `hosts`, `components`, `start_ns`, `end_ns` (null if it lasts) and `failed_requests` of each fault. |
| `target` | a query | In a run with faults, the only failure whose cause is scored. Otherwise each query would count a whole burst. |
| `moves` | the header | `component` runs on `host` from `time_ns` on. |
| `opaque_fields` | the header | `type`, `offset`, `size` and `variable` of each undescribed field, and whether it is a `decoy`. |
| `syn_sequences` | a flow | The sequence number of each SYN of its client. |
| `stride` | a flow | What each iteration of a loop adds to its sequence numbers. |

The **signalling** application sets routes (flank protection, a lock table, track sections, points, barriers and signals), grants movement authorities,
reports positions and runs timers. Routes follow Zipf(1.1) over 200 values, and the request rates of entry components Zipf(0.5). Routes `r` and `r+100`
oppose each other for 250 ms, which the structure declares as a lock. The route is a described field on some edges, under three names, and travels in opaque
bytes on others. Peers lie within regions of 60 hosts.

A **random** application has 12 to 24 classes, five kinds of request and several timers, and uses every construct of `structure.yaml`. Candidates are drawn
until one's estimated size, hidden share and fault distribution are near those of signalling.

| element | model |
|---|---|
| processing of a step | Log-normal, sigma 0.5, median 110 to 280 µs by step. 2% are 5 to 100 times longer (Pareto). |
| queueing | Each component has a worker pool, sized for at most 40% utilization. |
| devices | Log-normal, sigma 0.4, scaled so that busy components have 30 open requests. Rare stalls outlast the timeout. |
| transit | Medians: 16 µs within a host, 22 µs between application and tap, 55 µs on the wire. 2% of packets wait up to 500 µs more. |
| network | TCP loses 0.05% of its packets. 1% of the writes are split, and 0.05% of the segments are repeated without need. |
| taps | Bursts of 2 to 8 ms drop 80% of their packets, 0.5% in total. A tenth of that loss affects all taps at once. Unrelated syslog packets are mixed in. |
| clocks | Offsets within 5 ms of each other; drift up to 20 ppm. |

`simulate` prints the properties of each run. These do not depend on hardware. A message between two captured hosts counts half at each, and a busy
component is the 95th percentile by mean open requests.

| flags | none | `--hosts 600 --duration 10s` | `--application random`, seeds 1 to 12 |
|---|---|---|---|
| messages/s a host | 2,502 | 2,510 | 2,463 to 2,523 |
| busiest host over the mean | 1.9 | 3.9 | 1.7 to 5.3 |
| hidden | 33.1% | 33.7% | 31.4% to 35.3% |
| deepest hidden chain | 4 | 4 | 3 to 5 |
| open requests on a busy component | 29.5 | 32.8 | 28.2 to 32.8 |
| causal gap, median | 198 µs | 197 µs | 185 to 240 µs |
| causal gap, p99 | 3.4 ms | 3.1 ms | 2.7 to 4.3 ms |
| failing trace, median steps | 156 | 156 | 114 to 191 |
| failing trace, median hosts | 44 | 46 | 20 to 35 |
| root causes hidden | 47% | 53% | 36% to 52% |

On six hosts a failing signalling trace has 65 steps, and 45% of the messages and 88% of the root causes are hidden. The default run writes 185 MB;
that of 600 hosts writes 2.2 GB, and needs as much memory.

`internal/sim/tcp` models Linux with `TCP_NODELAY`. Its test gives it the writes and faults of eight kernel recordings, and requires the same retransmissions,
SYNs and probes, after the same waits within the granularity of the kernel's timers.

| part | model |
|---|---|
| congestion window | 10 segments at first, 70% after a loss, 1 after a timeout. Writes that wait leave as segments of up to 1,448 bytes. |
| loss recovery | Selective acknowledgments, one tail loss probe, and a timeout of at least 200 ms that doubles. Retransmissions merge segments. |
| receive window | 64,240 bytes, and 8 KiB in outages on a LAN. It closes while a component hangs; zero-window probes back off. |
| connections | A SYN is repeated after 1, 2, 3, 4, 5, 7, 11 ... s. A segment without a socket gets a reset. The application reconnects with its next message. |
| not modelled | TCP options in the frames, pacing, a limit of the send buffer, keepalives, ARP and ICMP. Every second segment is acknowledged, or any after 40 ms. |

| scenario | change | queried traces |
|---|---|---|
| `full` | None. | |
| `concurrent` | Load rises until every component of one host has about 30 open requests or more. | through that host |
| `hot10`, `hot20` | The busiest host carries 10 or 20 times `--host-rate`. Its peers carry the added requests too, so the measured mean rises. | through that host |
| `storm` | Repeated requests for the hot key triple the busiest source. Faults and stalls are 40 times as likely for that key, production is twice as slow as the profile, and taps lose 2%. | |
| `few-fields` | Only UDP; 60% of the load starts with events; three in four fields of non-failure messages become opaque. A random application differs from that of the other scenarios. | |
| `missing-handlers` | `structure.yaml` lacks a third of the handlers. | |
| `no-structure` | There is no `structure.yaml`. | |
| `unprofiled-failures` | Half of the faults, and all stalls, never occur in the profile. | with such a fault or a timeout |
| `loss` | Taps lose 1.5% independently and 0.5% together. The network loses 0.5% of TCP and UDP packets. | |
| `wrap` | Call ids have one byte and UDP sequence numbers two. Flows start within about 600 messages of a wrap. | |
| `clock-steps` | Drift up to 200 ppm. A third of the clocks step once, by up to 50 ms either way. | open during a step of one of their hosts |
| `long-activations` | Devices have no timeouts, and in production 0.5% of their replies take 27 to 30 s. | longer than 15 s |
| `controller-death` | Processes die with requests open: two, plus one per 60 hosts. Their connections are reset, and they restart after 200 ms. Their taps keep running. | with an unanswered call |
| `stale-model` | Structure and profile lack a sixth of the calls and events to leaf handlers. | with such a message |
| `nothing-hidden` | No two peers share a host. | |

These add the traits of real programs to either application. A *leaf* is a handler that involves no further component.

| scenario | change | queried traces |
|---|---|---|
| `worker-pools` | One call handler of each class holds a worker until it replies. A pool has 1.3 times the mean open requests, plus one standard deviation. | |
| `mutexes` | Fast leaves with a caller's timeout run one activation at a time, and one in 1,000 stalls for 120 ms. | with a timeout behind a holder |
| `retries` | Half of the calls to leaves are repeated once, 2 ms after any failure. Those leaves fail eight times as often, and 0.4% of their replies come too late. | with a recovered failure |
| `tolerated-failures` | Half of the handlers that end after the failure of a leaf first make a lookup that fails in 30% of the calls, and ignore that. They then fail by themselves in 2%. | with a failure after an ignored one |
| `fail-safe` | Half of the calls to leaves whose failure ends the handler are followed by the same call with another `command`. The handler then fails whatever its outcome. Those leaves fail eight times as often. | with such a command |
| `single-flight` | Concurrent activations with one key share half of the calls to leaves, which fail eight times as often. The structure does not say so. | of a follower whose shared call failed |
| `batches` | A third of the calls and events to leaves are sent once for all activations of 5 ms. The structure does not say so. | |
| `parallel-starts` | Parallel branches share their start delay, and send within about 20 µs of each other. | |
| `send-delays` | 2% of the packets wait up to 5 ms to leave. | |
| `aborts` | Leaves end 0.1% of their calls by closing the connection, with FIN or RST. That ends every call that is open on it. | with an aborted call |
| `refusals` | After an abort (0.05%), the component refuses connections for 100 ms. | with an aborted call |
| `breakers` | As `refusals`. After three consecutive failures of a call, its handler refuses at once for 150 ms. The structure declares the breakers. | refused by a breaker |
| `pauses` | About once a second, one process of 60 stops for 120 ms, half of the time just after it has sent a call. Its timeouts then run before its input. | with a timeout |
| `healthy-profile` | The profile has no failure. The structure states the `reason` of each originating reply. | |
| `healthy-profile-only` | The same profile, without a structure. | |
| `locks` | A request holds a keyed lock in a hidden component until another request releases it. The structure declares the lock. In signalling this replaces the expiring locks of opposing routes. | refused by the lock |
| `decoys` | Each type gains two of three opaque fields that no handler copies: the time in units of 100 ms, the sender's id, and a number distributed like the key. | |
| `failover` | The process of the first host dies at 40% of the run, and its components continue 100 ms later on a busy standby host, with their service address. The second host follows at 55%, without one. Open calls are aborted. | through a moved component, from 1 s before its move |
| `real-program` | All of these at once, except `tolerated-failures`, `fail-safe`, `healthy-profile` and `failover`. | |

### Outages

The seed draws each fault's target and time. The first starts 15% to 30% into the run, the others during it, and each lasts 10% to 25% of the run. Targets are
receivers of calls for which some caller has a timeout, in proportion to their traffic. No profile shows a fault. Queries aim at traces with a failure that a fault caused,
and in `no-fault` and `field-links` at all failing traces.

| scenario | faults | `kind` in the truth |
|---|---|---|
| `no-fault` | None: the score with which the others are compared. | |
| `host-death` | Two hosts lose power for the rest of the run. Their captures end. | `host_unreachable` |
| `host-reboot` | The same, but they return: they reset old connections, and refuse new ones for 300 ms. | `host_unreachable` |
| `link-interruption` | Two hosts are cut off. Their taps still see what they send. | `link_interrupted` |
| `switch-interruption` | A sixth of the hosts reach only each other, and one more host is cut off. | `link_interrupted` |
| `flapping` | A link and such a switch are each interrupted four times. Interruptions and pauses last 1% to 7% of the run. | `link_interrupted` |
| `visible-hang`, `hidden-hang` | Two components that are called from another host, or from their own, stop and then work off their backlog. The first hidden one calls another host, if any does. | `stalled` |
| `slow-dependency` | With the application of `retries`, the replies of two components take a further 1.2 timeouts (median). | `slow` |
| `field-links` | A third of the hosts have links of 20 to 150 ms each way with 1% loss, and one is interrupted for 1 to 5 s. Devices take up to 2 s (median), and timeouts allow for both. The load is 15%, and the profile is from a LAN. | `field_link` |
| `outage-mix` | A hidden and a visible hang, a slow dependency, a reboot and a flapping link. | |

The order of siblings, ids, times and field values do not matter. Two nodes are equal if they have the same key:

| node | key |
|---|---|
| observed step | transport, endpoints and sequence number |
| inferred step | sender, receiver and type |
| message that every tap missed or that was not sent, or call whose connection failed | sender and receiver |

A node's *link* is the chain of keys that joins it to the closest observed step above it, or to the root. Its *path* is the chain from
the root. A query *expects* the traces of the messages that it selects. The truth marks a message as optional if either decision is
defensible, as for one whose packets straddle the window's edge. A trace answered only for such a message is not scored. Whatever a
partial or refused answer leaves out is wrong.

### Metrics

| metric | counts | right if |
|---|---|---|
| `root-cause` | selected failure messages | One trace has the true path to the message and the true path to its cause. |
| `stated-cause` | the same | The message has its true path, and its `cause` names the true cause. If that shares another request's call, the `shared-call` link must be right too. A `not_sent` gap is right only for a call of its type that never left, and a gap of capture loss only for one that did or was aborted. |
| `stated-origin` | the same | Its `cause` has the sender, receiver and type of the true cause, by any path. |
| `candidate-origin` | the same | Its `cause` or one of its `cause_candidates` has them. |
| `confident-causes` | the same | Its `cause_confidence` is at least 0.99. |
| `confident-causes-wrong` | the confident ones | This counts errors: the message fails `stated-cause`. |
| `trace-cause` | selected failure messages | The message has its true path, and the trace's `cause` names the true cause of one of its failures. |
| `exact` | expected traces | The answer has an equal tree. |
| `exact-unambiguous` | expected traces that the truth does not mark as ambiguous | The same. |
| `exact-queries` | queries | The answer is complete and consists of the expected trees. |
| `complete` | queries | The status is `complete`. |
| `parent-link` | observed steps of expected traces | The answer has the link. |
| `request-link` | the same, except replies and roots | The same. |
| `hidden-recall` | inferred steps of expected traces | The answer has the link. Each answered link is used once. |
| `hidden-precision` | inferred steps of the answer | An expected trace has the link. Each true link is used once. |
| `confident`, `confident-steps` | answered traces, answered steps | The confidence is at least 0.99. |
| `confident-traces-wrong`, `confident-steps-wrong` | the confident ones | These count errors: no true trace has the tree, or the link. |

These are printed only for a workload that has trials. A link is right if it is on the stated cause, that cause has the true origin's
sender, receiver and type, and the link's `request` is in a trace that the truth names.

| metric | counts | right if |
|---|---|---|
| `faulty-host` | failures whose cause has `faults` | The stated cause names a host of one of them: by `blocked.host`, or else by `to_host` of a call or gap, or else by `from_host`. Refusals by breakers and locks are not counted. |
| `complete-except-dead` | queries of a run with faults | The answer lacks at most the times in which a host had no power and, if one stays dead, the time after the captures. |
| `lock-holder` | selected failures that originate in a refusal by a lock | A `held_by` link is right. |
| `breaker-opener` | the same, by an open circuit breaker | An `opened_by` link is right. |
| `shared-call` | the same, in a call shared with another request | A `shared_call` link is right. |
| `queued-behind` | the same, in a timeout behind other requests | A `queued_behind` link is right. |
| `confident-links`, `confident-links-wrong` | the stated links of those four relations | As for causes. |
| `stated-cause-outside-switch` | selected failures whose trace has no message of a component within 0.5 s of its move | As `stated-cause`. |

The truth holds only the traces that queries refer to, so a step is skipped if none of its link's observed messages is in them.
The report also groups causes, steps, traces and links by stated confidence, and gives the share of each group that is right.

the confident causes or steps, or 1% of the confident traces or links, are wrong. One error always passes (20 on the real application, whose
runs differ). Raise a floor when the product improves.

`spans-only/` holds the profile for `--models spans`. The profiles of `signalling` and `random` are simulated, and their hung components still read their sockets.
The scenarios that cannot run live cannot be recorded.

Each captured host copies its application's packets to a veth pair, whose end `tap-HOST` the agent captures. The copies get the simulator's burst loss, skew
and drift, and their clocks run 400 ms ahead, so that no batch is late for the agent. No identifier is added to the wire: each host logs its messages in
memory, until `--duration` (20 minutes) ends the load. TCP port 7300 serves that log without authentication, so use a test network.

A period starts and ends with no request open, so its last half second is nearly idle; the rest carries that much more load. Each
iteration continues the times, the TCP and UDP sequence numbers and the call ids of the one before, on the same connections. Payloads repeat.
At its end the replay prints its packet rate and its longest delay, which shows whether the machine kept up.

The workload above needs 3.2 GiB of memory and 4.5 GB of disk, and a sender about 1.3 cores for 100 hosts.
