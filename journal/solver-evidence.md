# What each kind of evidence adds

Share of wrong runs with one kind disabled:
`kilnsim audit --hosts 30 --duration 2s --application A --seed S --disable-evidence KIND`, row `others`. None of these seeds
was used for tuning.

| disabled | signalling 101 | random 101 | random 102 |
|---|---|---|---|
| nothing | 0.87% | 1.42% | 2.03% |
| `fields`: copies, also under other names and across messages that lack them | 2.97% | 1.91% | 3.82% |
| `lookups`: key to field and key to receiver, from the profile and from the tile | 1.08% | 1.64% | 2.19% |
| `load`: all fitting of delays to the tile | 0.91% | 1.47% | 2.61% |
| `queueing`: fitting per 8 ms interval | 0.93% | 1.42% | 2.41% |
| `branch-context`: branches conditional on reply types and failures | 0.87% | 1.46% | 2.12% |
| `value-origins`: which step emits which reason code | 0.87% | 1.41% | 2.03% |

The last two concern failures, which are too rare to move this share; they were kept for root causes and not measured
there alone. `peers` and reply pairing are hard constraints and have no switch.

Not built:

- **Timer phase.** Only the rate of a timer is used. Timer runs are under 1% of the wrong runs on seven workloads, which
  bounds the direct gain.
- **First-in first-out order as a constraint.** Waits in a queue were narrowed instead (scale 0.8 to 0.5 octaves), which favours
  that order: `request-link` rose by 1.1 points on real captures and 1.6 in the storm, and fell by 1.3 on one random
  application. Order within a flow is used to group fanouts and to time TCP delivery. Order was later added as evidence
  (`order`); see [root-cause-errors.md](root-cause-errors.md).
- **Field values from other hosts.** Where a value travels in opaque bytes and shows again downstream, it could separate
  two runs here. That would end the independence of hosts, and is the largest evidence left unused.
