# A stand-in with outages

## Problem

On kernel TCP, 101 of 106 failures that a dead host caused were blamed on its caller, while the simulated `controller-death` scored 99%. The simulator's TCP
sent every write at once and retransmitted after 5 ms, and its profile had every timeout.

## TCP

`internal/sim/tcp` replaces that model in every scenario. It works on stream offsets, so a test can drive it with the writes of a kernel recording.
A second TCP only for outages would have kept all seeded tests as they were, and the other scenarios too easy; it was not built. Kernel TCP alone is not
deterministic, and runs in real time; it became `kilnsim record`.

The recordings showed three things beyond a window and a back-off: one tail loss probe about 10 ms after the second unacknowledged segment; five writes that still leave
before the first timeout; and retransmissions that merge them. With those, and the rounding of the timer wheel, the model repeats the same segments as the kernel in all
eight recordings. The first version of the test measured a wait from the previous segment of any offset, and failed for one timeout (4 against 21 ms). It now measures
from the previous transmission of the same offset, which is what the timer does.

The recordings are of BBR on a LAN. The reduction and growth of the window, which matter on field links, follow CUBIC's factor and Reno, and no recording checks them.
A merged segment can be acknowledged in part; the first version forgot that, and crashed in `switch-interruption`.

## Effect on the other scenarios

A loss of 0.05% now costs 200 ms, which outlasts most timeouts. These new causes are on the wire, so the hidden share of signalling's causes fell from 47% to 34%,
below the 40% that its test requires. Less loss would have made the stand-in easier. Instead two hidden faults became more likely (0.18% to 0.3%, and 0.2% to 0.35%).

Release 0770c182 then missed eight limits of the accuracy gate. No limit was lowered. The workloads are also new samples, and the two effects were not separated.

| workload | metric | result | limit |
|---|---|--:|--:|
| signalling, `single-flight` | stated-cause | 68.1% | 72% |
| random, `stale-model` | stated-cause | 81.2% | 83% |
| random, `storm` | confident causes; of those, wrong | 34.1%; 2 of 170 | 35%; 0.5% |
| signalling, `real-program` | confident causes wrong | 3 of 187 | 0.5% |
| random, `controller-death` | confident steps wrong | 0.64% | 0.5% |
| random, `failover` | confident causes wrong; traces wrong | 4 of 123; 2 of 8 | 0.5%; 1% |

## Scoring

- **Which failures a fault causes** follows from the true times alone, so simulated and recorded runs share the code. A fault counts if it held up the failed call
  or anything below it. The first version also counted faults that began after the call had failed, since a lost message stays in transit for ever. Refusals by locks
  and breakers, and timeouts of other requests in a pool that a fault exhausted, are not attributed.
- **One failure a query.** At first every selected failure counted. When a link returns, its failures leave together, so 80 queries of one run scored 3,006 failures, of which the
  fault had caused 170. Each query of an outage now scores only the failure at which it aims.
- **Completeness.** With a host that stays dead, 1 of 200 answers on a recording lacked only that host, since an unsent call can still leave after the captures end.
  `complete-except-dead` therefore also excuses the time after the captures. `complete` is printed beside it.

Seeds used: 1, 2 and 101, and those of the existing tests.
