# The causes around a failover on kernel TCP

**Problem.** A SYN to a service address that no host has is repeated after a second. The release stated the right cause for 22%, 26% and 32% of the failures in three live runs
(`kilnsim demo --scenario failover --host-rate 2500 --load 20s --failover-span 25s`). With blocked intervals, alternating with those runs, it was 54%, 46% and 48%. No confident cause was wrong.
A run in which no request waited for that SYN gave 97%.

A live run cannot be repeated, so `kilnsim record` now records this scenario. Seeds 1 to 3 (`--hosts 6 --host-rate 2500 --duration 12s --queries 300`) are tuning workloads.

In them, 90% of the wrong causes have one form. The client's backlog of some 500 requests arrives at once. Hidden components queue it for 350 ms, where the profile has
under 1 ms, and calls without any field then time out. Only the order of service tells those calls apart. The runs end as `unmodeled`, at a confidence of 0.25.

| Attempt, each by itself | `stated-cause` | `stated-origin` | CPU s |
|---|--:|--:|--:|
| None | 36.0% | 50.8% | |
| 20 times the work budget | 36.0% | 50.4% | 94 |
| Build all lattices again under the slowest queueing level, 4 times slower, if a fifth of a tile is unexplained | 34.7% | 53.9% | 64 |
| The same, 16 times slower | 33.5% | 51.2% | 74 |

**Wrong guess.** That the search was cut short. Neither work nor wider delays help, probably since the triggers lie outside the window of the tile that sends the calls, and at most 16 causes
of a message are followed back. None of the attempts was kept.

The detection of stalled components, built for hangs, and the other changes of that time took the same recordings to 36.8% and `stated-origin` to 63.1%. Of the wrong causes, 97% then had a confidence
below 0.6. In one recording, one trace that six queries selected had the wrong one of two equal requests at 0.997.

**Not built.** A call without fields leaves within 0.3 ms of a parallel sibling that has the key. Anchoring one branch on the other would identify it.

## On unused seeds

Eight recordings of the signalling application, seeds 50000 to 50007, on a loaded machine:

| Engine | `stated-cause` | `stated-origin` | Confident causes wrong | CPU s |
|---|---|--:|--:|--:|
| 0770c182 | 32.8% (22 to 97) | 50.2% | 0.76% | 41 |
| With blocked intervals and stalls | 48.3% (23 to 83) | 69.9% | 0.19% | 113 |

Two recordings lost accuracy: 50003 from 56% to 50%, and 50007 from 97% to 71%. In the latter, a hidden call to an overloaded component times out, and a later hidden call is stated instead, at 0.25.
