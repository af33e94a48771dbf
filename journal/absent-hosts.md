# What an absent host taints

## Problem

With 6 of 600 agents absent, up to 90% of the failure answers were partial. The target is half.

## Where they come from

200 failure queries on files, seed 77, three draws of six hosts. Each answer was compared with that of all hosts.

| Answers | Never captured | Silent agent |
|---|--:|--:|
| The trace has an absent host | 70 to 84 | 70 to 84 |
| Otherwise: by type alone, so the absent tap may hold a match | 24 to 30 | 24 to 30 |
| Otherwise: by component or host, and partial | 8 to 17 | 42 to 72 |
| Partial in all | 54 to 58% | 75 to 86% |

The first two rows alone are 50 to 54%. The third has two causes. The absent host runs a peer of the component. Or a host of the trace lost a
burst, in which it may have exchanged something with the silent host; the range is then 40 to 130 ms long. Most of these answers later
differ only by the factor that the missing range puts on their confidence, but nothing proves that beforehand: a recovered message enters the
calibration and the prices of three tiles.

| Option | Outcome |
|---|---|
| Count what a host awaits, or does not understand, only if its absence would count | Chosen. Any host that had asked a silent peer made every query without `--host` partial. Complete answers rose from 14 to 28 in the first draw. It also closes a hole: a silent host that did not count could deliver data that was not understood, and then did. |
| Ignore a silent peer's range far from the run | Rejected again, as unsound. |
| Consult no peer whose connections are continuous across the burst | Not built. It is sound by construction, but an idle connection's exchange would stay lost with all agents running. |
| Narrow a query by type to the classes that send or receive it | Not built. Six hosts run about 27 components of 16 classes. |

The target is missed. `TestCompleteAnswerDoesNotChangeWhenASilentAgentDelivers` holds the property. With six silent hosts a stored query reads 76 tiles instead
of 54, mostly those of awaiting hosts in queries by type.
