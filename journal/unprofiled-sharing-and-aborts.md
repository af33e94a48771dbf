# Confident errors and missed floors: calls that the profile shows only in part

Known issues `7.5` and `accuracy-floors`. Each wrong cause of the failing test rows was printed beside the truth. Figures are single runs of
12 hosts and 80 queries. **Tuning seeds:** 101 to 103 and 105 of both applications, 8811, 9712, 9722 and 9837.

## Shared calls

| change | workload | before | after |
|---|---|--:|--:|
| The leader may send an equal failure at any time while the follower is open. Twenty followers had queued for 5 ms, beyond the radius of 2 ms | signalling `single-flight` 102, `stated-cause` | 68.1% | 70.5% |
| In an application that shares some calls, a hidden one may be shared if an earlier request gets an equal failure within 0.5 ms | signalling `real-program` 101, wrong confident causes | 3 | 0 |
| There, a captured call needs no described key, and may leave just after the follower's last message | random `single-flight` 101, `stated-cause`; wrong confident causes | 34%; 9 | 69%; 0 |

Offering the hidden join to every failing run, and rescoring it afterwards, cost 14 and 17 points of confident causes in `real-program` 101 and 102: a join fits
any delay, so it won wherever the run's own delay was unusual. In 102, five causes of two requests that arrive 50 µs apart now name the other one, at 0.1 to 0.3.

## Hidden aborts

Five workloads of `refusals` and one of `aborts`, with 873 failures:

| change, cumulative | `stated-cause` | `exact` | wrong confident causes |
|---|--:|--:|--:|
| None | 82.8% | 57.7% | 12 |
| List the abort as an alternative to an unprofiled failure reply, and favor it near a captured refusal of the callee (both replaced) | 83.7% | 58.0% | 4 |
| Count each callee's aborts in the tile, hidden and captured, and raise its other aborts by that | 89.3% | 70.0% | 2 |
| If the profile has any abort, every hidden call has that outcome, at the pooled rate | 92.8% | 73.3% | 0 |

The count needs no interval of downtime: a tile is about as long as one. The last change costs signalling `refusals` 101 three of 215 right causes.

## A failed call that the model lacks

Its run blamed a hidden fault, at 0.25, and the call was a trace of its own. It now joins the run whose failure reply follows it within 10 ms, as the cause, at 0.5.
Random `stale-model` 101 to 103: 81.2% to 83.5%. Most of the rest have a hidden call that no input names.

## What remains

- **`single-flight`** misses its floor of 72%. Of 109 wrong causes, 37 are equal alarms without a key that all followers send at once, and about 45 have a leader
  that was called within the host, so that no packet marks it.
- **Random storms** had 34% of confident causes against a floor of 35% (both rows were met after solver-rounds.md), and two wrong ones at seed 101: of two equal failures of one activation, the later is
  stated. Nearly a third of all causes are at the cap of 0.85 for a cut lattice. The attempts are in confident-errors.md and bug-confident-errors.md.
- **Seeds 9712 and 9722** exceed the limit for steps. Two equal requests 0.35 ms apart exchange all their messages, and several queries select that one pair.
- **Seed 9837** states a refused event in place of an unsent call that the same host aborted.
- A backlog that overloads a standby is as in failover-backlog.md.
