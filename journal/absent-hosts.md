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

## The target of 10%

The national site asks that under 10% of the traces which avoid the stopped hosts are partial. It is missed, and nothing was changed for it. On files, with 1% of the agents silent (seed 1, 80 failure queries, two draws), no complete answer changed on delivery:

| Partial, of the answers whose traces avoid those hosts | By type alone | By component | By host | All |
|---|--:|--:|--:|--:|
| 600 hosts at 100 messages/s | 15 of 15 | 20 of 37 | 13 of 26 | 62% |
| 300 hosts at 1,200 messages/s | 34 of 34 | 24 of 41 | 11 of 19 | 73% |

Queries by type alone are already 19 to 36%, and a stopped host's tap may hold a match of theirs. Most other ranges are 0.8 to 6 s long: a host of the trace has a sparse flow to the stopped one, on which its tap may have missed a whole exchange.
A later packet of that flow would disprove this, which could remove those ranges, but not the ones around losses, nor the queries by type. Under 10% needs an answer that does not depend on messages outside its trace, which the calibration of a tile contradicts.

The most that a later packet can gain was measured with an unsound build in which every flow counts as confirmed (`confirmsFlows`). In one run of `known-stopped-agent-taints-other-traces`, on a busy machine,
14 of 20 answers were still partial, against the tester's 18 of 20. It was therefore not built: it would also make each delta near a stopped host await later tiles.
