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
