# A model check that an operator can trust

Tuned on signalling seeds 1 to 9 and 21, random seeds 1 to 9 and 21 to 24, and `examples/routes` seed 1.

## False findings

`--strict` failed on the project's own clean data, and passed for several mistakes.

| false finding | cause | change |
|---|---|---|
| A median 2.9 times the profiled one | Measurable in 59 of thousands of executions, all untypical. | A delay counts if a tenth of its executions are measurable, and only for confident steps. |
| 8 times, on a real program | 300 µs between the tap and the handler. | Interquartile ranges must be disjoint beyond one transit. |
| 16% of a flow unexplained | The solver's search was cut short. | Such runs count from 40% if a rule has the flow. This also hides a real change of 16% in a busy stale model, which its other findings still reveal. |
| Unknown types, a 164 ms delay | Failed connections; the wait for a shared call. | Both are left out. |

One random storm (seed 8) still fails, with 46% of one flow unexplained. Its answers are poor too. Random seed 9006 had a delay finding of 0.41 times the profiled
median. The steps start three parallel branches, and all their profiled quantiles are 2.4 times the captured ones, most probably because the test environment has one worker for them.
Requiring half of the executions to be measurable did not remove it, nor did comparing the 5th percentiles. A shorter delay of a concurrent step is now no finding. Random seeds 41 to 50
passed before that change, and sixteen workloads of seeds 9601 to 9608 after it. An absent rotated file used to pass, and is now a fault.

## Speed

The check solved 5 s of every host: 52 to 101 s at 600 hosts. One tile of each holds 394,000 messages, enough for every threshold, so the default sample is now 150 s
in all: 2.8 s on eight cores, or 4.1 s with proposals on a machine at load 40. On a cluster the same took 15.5 s at 157% processor use, since each task waited for its
reads; eight tasks a core and the heap budget of capture files gave 3.4 to 5.0 s.

## Proposed fields

Word boundaries are unknown, so bytes are compared, and controls (the neighbour in time, and in the same component) reject clocks, constants and addresses.
A wrong size is worse than no field:

| sizing | wrong proposals on five workloads | stated-cause of random seed 23 after adoption (86.0 before) |
|---|---|---|
| Extend a byte over neighbours that agree on any pair of types | 18 | 77.2 |
| Extend only where all pairs agree | 0, but 2-byte values were cut to 1 | 64.9 |
| A described value gives its significant size; all pairs decide only for new values | 0 | 86.0, and exact 50.0 to 64.8 |

On seeds 9001 to 9008, which were not tuned on, each row pools eight random applications on 12 hosts, with the range
(`kilnsim simulate --application random --hosts 12 --queries 100`, then `kilnsim accuracy` before and after adopting every proposal):

| scenario | proposals: right, wrong | `stated-cause` before | after | `exact` before | after |
|---|---|---|---|---|---|
| `decoys` | 522, 0 | 92.1% (73 to 100) | 93.9% (83 to 100) | 55.3% (17 to 88) | 62.8% (17 to 82) |
| `storm` | 497, 0 | 78.1% (61 to 95) | 88.8% (72 to 99) | 18.1% (3 to 40) | 32.8% (11 to 62) |

## Detailed rules: findings and proposals, as of `5f4e611e`

| section | finding | usual remedy |
|---|---|---|
| Faults | Traffic that is not understood, a host without a capture, a hole between its capture files, a tap that misses half of one direction, a component on a host that the deployment does not list for it, an absent peer on the caller's own host, undescribed traffic to a listed component, or a `timing` mismatch in half of a handler's requests on a host. | The row names it. |
| Unexplained traffic | At least 10% of the messages of one type between two classes have no rule, in three or more sampled tiles; 40% where the solver's search was cut short. | Profile the new code and rebuild. |
| Undescribed traffic | A host has a message with an unknown component id or type, a packet of an unknown address on a protocol port, or 4 undecoded bytes per packet. | Update `deployment.yaml` or `protocol.yaml`. |
| Fields | A field that always equalled one of its trigger in the profile differs in 90% of 30 or more messages. | Correct its offset and size. |
| Measured delays | With 30 samples on each side, the interquartile ranges are disjoint and the lower quartiles differ by a factor of 2. A shorter delay in a parallel branch or a fanout is no finding. | Profile the current code, at a load closer to production's. |

A delay is measured only where a tap sees both of its ends, so steps next to hidden messages are not listed there. A storm that exhausts the solver's
search can give findings under a current model. A cluster also alerts on unexplained traffic.

`model build --adopt-fields DIR` builds and checks a model with each of the first eight values, ranks them by the share of sampled messages that stay uncertain, and keeps each one that lowers it.

A proposal needs 10 confident links, of which 80% agree, and lies in the first 64 bytes outside the header fields. A larger `--sample` finds those of rarer types.
