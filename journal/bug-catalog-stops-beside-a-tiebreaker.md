# The catalog stopped after a restart, or with a slow tiebreaker

**Found by** independent testers (models) of storage and of operations.

## `storage-restart-after-lost-centre-stops-catalog`

A restarted voter needs three others of five to bound what its disk may have forgotten. With one centre down only two remain, and the handover existed only for three voters.

Shrinking to three voters during the outage was rejected: the survivors would hold the majority ([bug-cut-link-moves-majority](bug-cut-link-moves-majority.md)).

One of five voters now hands its final floor to two others, and its next process needs both, for the same stopped process. Any three of the four others include a holder, so every other way to a floor uses the handover up.
That argument fails under another configuration: if one holder is demoted, the two non-holders suffice. So one holder is the leader, unless the stopping voter is, and a holder withholds the floor after a change of membership or a later term.

`TestHandoverBoundsTheVotesOfEveryEarlierProcess` explores every sequence of three processes with five voters, and six with three, over all sets of probed voters and holders. It keeps the configuration fixed; the rule about the leader rests on the argument above.
`TestSurvivorsOfALostCentreRestartInOrder` failed before with 2 + 2 collectors. The handover needs protocol 6.

**Open.** After a *crash* of a third voter, the catalog still waits: its disk cannot be told from a restored one.
By reading, and as before: a restarted voter with an old disk trusts the latest configuration among the replicas that it reaches, even one that a deposed leader never committed.

## `voters-restart-with-spare-stops-catalog` and `voters-consecutive-restarts-stop-catalog`

A tester (a model) of the fixes found both.

The first was a regression. A centre that is down now keeps its vote, which can leave three voters and a spare, and there was no handover beside a spare.
The reason for that was the one above: the others might change the configuration without the holder. The rule about the leader therefore now applies to every cluster of over three replicas.
My first version still sent nothing, since it looked for a further holder although the leader was already enough.

In the second, each restart took the majority away, and `/readyz` was 200 before the next election had ended. The next voter to stop then knew no leader, or a tiebreaker that led raised the term by its transfer.

| Option | Assessment, by reasoning |
|---|---|
| `/readyz` waits for a leader | It misses an election of any other cause, and reads need no leader. |
| A restarted voter must also satisfy the committed configuration, so that no holder need be the leader | A crash during the demotion of a dead voter would then stop the catalog, and an earlier release would not keep the rule. |
| The stopping voter waits for the election | Chosen. |

`PrepareHandover` runs before the server stops. It waits, for at most 8 s, only while exactly a majority of voters responds, and until a collector confirms that it leads in this voter's term, with a committed entry.
The voter's own belief is not enough: it still names a leader that has restarted within the last 0.8 s.

`TestSurvivorsRestartWithoutAPause` makes 18 restarts in each layout, and both failed before. **Cost.** One round of probes at each stop; it takes 1 s if there is no leader and a voter is silent. A probe has one more optional field.

## `storage-tiebreaker-on-slow-link-never-catches-up`

An append had 1 µs for each byte, which needs 11 Mbit/s, and was repeated for ever.

| Option | Assessment, by reasoning |
|---|---|
| End a request that makes no progress | The socket's buffer takes megabytes at once, so the sender sees none. |
| Double the timeout | For 2.2 MB at 2 Mbit/s, 21 s of failed attempts precede the 12 s of the transfer. |
| End it when the peer counts as down | The transfer itself delays the heartbeats. |
| Allow 100 kbit/s | Chosen. With TLS, HTTP/2 pings already find a dead link within 3 s. |

A large request also has its own connection, so that it does not delay Raft's heartbeats, and the receiver extends its read timeout of 30 s. Test: `TestTiebreakerCatchesUpOverASlowLink`, with 3 MiB at 1 Mbit/s.

**Cost.** Without TLS, so on loopback only, a large append that a partition has stalled waits for TCP's retransmission.

## `operations-failed-tiebreaker-raises-no-alert`

A tiebreaker exported only its catalog index. The series of the catalog now belong to every replica. The collectors also count the tiebreakers that they cannot use, since Prometheus may not reach a third site.
Test: `TestMetricsShowTheStateOfTheTiebreaker`, and the rule's test in `alerts_test.yaml`.
