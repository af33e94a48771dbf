# Where wrong root causes come from

## Problem

`root-cause` was 100% on simulated signalling, but 96.6% on 600 live machines, 92% in `storm` and 90% on random applications.

Each wrong root cause was reduced to the first wrong link on the path to the message or its cause. The development set was:

| name | workload |
|---|---|
| real | Captures of 24 live virtual machines, 368 failure messages. The fanout change was derived from its errors. |
| busy, starved | `kilnsim demo --hosts 18 --host-rate 2500 --load` on four cores, with and without a lower priority for the product. A step of 0.2 ms took a median of 0.5 and 2.9 ms. The figures are for parts with 207 and 106 failure messages. |
| storm | Signalling, 30 hosts, seeds 1 and 2. |
| random | 30 hosts; `full` with seeds 1 to 14, `storm` with 15 to 18. |

## Classes

| class | kind | where |
|---|---|---|
| An event handler waits 30 to 110 ms for a hidden device, then raises an alarm without a key. | ambiguity | Most errors on random. On the four worst applications the alarms' confidences predict 79 right parents of 299, and 75 are right. |
| Two equal requests are exchanged behind one slow step. | model | real, busy, some random |
| A run's own reply lies beyond the tiles that its first tile sees. | scope | Half of storm |
| A process stalls inside a fanout, whose rest joins the next fanout. | model | real: a stall also causes the timeout that is queried |
| A lost reply is placed in a hole before the run can have ended. | model | storm |
| A hidden failure precedes an observed one in the same fork. | model if the reason codes differ, else ambiguity | random storm |
| A run with many parallel branches has no complete path in its lattice. | search | random 4, 6 and 7; left |

## What each change gained

Each row was measured alone, on top of the rows above it and of concurrent changes to the solver.

| change | effect |
|---|---|
| First-in first-out order | `exact`: signalling 74% to 86%, busy 19% to 30%. `root-cause`: storm 1 91.7% to 94.3%, random 3 85% to 91%. About 2% of the solver's CPU time. |
| Weight of order from observed overtakes | Wrong runs predicted on the `hot10` host: 2.7% to 4.2%, with 5.5% wrong. `root-cause` unchanged. |
| Read ahead up to 750 ms while two rival calls are open | Storm `root-cause` 93.6% to 97.1%. Always reading ahead gave 96.9%, and would delay every fresh answer. |
| A run may outlast its lost reply | Repairs the runs concerned, which are too few to show in the totals. |
| Doubt about an uncontradicted field copy falls as 1/n² | Random storm 16: 30 to 25 wrong of 725. |
| A fanout extends to the next one, up to 30 ms | Real `root-cause` 98.6% to 99.7%, starved 84% to 87%. Storm 2 went from 13 to 18 wrong, and back to 14 once messages with estimated times ended the extension. |
| Prices also bound the confidence of hidden steps, and by the square instead of the cube | Confident steps wrong on random 10: 0.61% to 0.33%. |
| Hidden faults are taken as 10 times likelier beside an observed one | The same on random storm 16: 0.53% to 0.34%, together with concurrent changes to the solver. |

Order is a property of pairs of runs, which lattices coupled by prices cannot score. It became a score per edge: the distance between
the edge's rank among arrivals and its rank among departures, both counted in posterior mass. No exchange changes a rank, so one pass
is enough. Components with one worker show 0% to 5% overtakes among their certain edges, and those with several 15% to 30%.

Order costs something in `few-fields`: the audit's wrong runs rose from 12.0% to 13.5%, and from 51% to 58% on the busiest host.
Most of that is search error, on hosts where each message has dozens of candidates. The cause was not found. Scaling the score by the
probability that both ends belong to the class recovered a third, and lost elsewhere. Centring it on each message changed nothing, and
scoring edges down to a posterior of 0.001 raised the error to 15.6%. Not tried: no order where posteriors are diffuse, or more price
iterations after it.

On the held-out seeds, random applications gained nothing: `root-cause` went from 89.7% to 89.3%, and in `storm` from 85.1% to 83.2%.
Those figures include the concurrent speed work on the solver, and the two were not separated. Of the development applications
in `storm`, 3, 4 and 12 gained 1 to 11 points, and the most ambiguous one, 8, lost 2.

## Built and dropped

| attempt | result |
|---|---|
| Discount stalls: a time without sent messages, in which a received one waits, counts as one step of a chain. | Starved `root-cause` 83% to 90%, busy `request-link` 93.3% to 94.5%. But real fell from 98.2% to 97.7%, simulated workloads fell too, and CPU time rose by 10% to 45%. Enabling it only on tiles with many late steps still gained nothing on real. Worth another look only for hosts that are off the CPU most of the time. |
| The same, keeping the conditions that were fitted before the discount | Real `request-link` 94.7%. The likely reason is that a fitted slowdown prunes the true short delays. |
| One queue wait per step of a chain, or conditions per class from 12 samples | No change. |
| Order at 4 bits per position | Signalling `request-link` 99.94%, but 5.9% of the confident traces wrong on `colocated`. |
| Search a deviating run again, guided by capped prices | 166 wrong instead of 170, within noise. |
| A higher cost for unexplained failure messages; a cap on confidence after tiles disagree; the profile's count as a cap on hidden timeouts | No change. |
| Reject a condition after 24 of its 96 samples | 1% of the solver's time, at a small loss on starved. |

## Not built

- **Timer phase.** Under 2% of the wrong root causes involve a timer's link.
- **Fields across hosts.** The ambiguous alarms have no descendant that could show the key again.
- **Opaque bytes.** The stand-in carries the key in them, so matching bytes would resolve its alarms. Nothing says that another
  application does, and the gain would measure the simulator.
- **One start time for the branches of a fork.** After a long hidden delay each branch draws that delay again, so simultaneous
  messages are not evidence for one run. This is a few errors on random 10 and 16.
- **A failure reply belongs with a failed call** needed no work: cases and branch contexts already say so.

## Detailed rules: retries and aborts, as of `5f4e611e`

A failure is `recovered` if a retry of the failed call, or of one above it, succeeded. A repetition with another key or constant (other than a counter that rises or falls by 1, or a value of 10 or more that doubles) is no retry, nor is one after which the rule always fails. A call that the rule also makes after a success is a retry only if it is captured and equal, or lies in a loop that continues more often after a failure.

If a nested call was aborted at most 100 ms before an aborted call, it is an equally probable origin.
