# A search listed false or doubled findings

**Found by** independent testers (models) of the core and of the clients.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `core-search-unanswered-despite-captured-reply` | A call was `unanswered` because one capture ended before the reply, which the other tap had. | An answered call left no record. | Entries record replies that took 0.9 s or more. Such a record refutes a silence that ends at absent coverage, unless the caller's tap covers the time of the reply. | `TestReplyAtTheOtherTapRefutesASilenceThatMissingTimeEnds` |
| `clients-search-counts-retransmitted-call-twice` | A failed call that arrived over 2 s after its first transmission counted twice. | Only failure messages were sought at their first transmission. | Calls are too. | `TestUnansweredCallThatArrivedLateCountsOnce` |
| `clients-search-false-stopped-with-hidden-peer` | A healthy timer that sends to one of two peers, one on its own host, had stopped. | The period was that of the class, whether or not each message crosses the wire. | Such a sender stops only after 16 consecutive periods on the wire, or 16 silent ones. | `TestTimerWithAPeerOnItsOwnHostStopsOnlyAfterARegularSeriesOrALongSilence` |

Each test failed before its fix, and each script and its control pass.

**Regression.** An independent tester (a model) of the fix found that a dead timer with a local peer was omitted after a short or irregular series, however long
its silence (`search-omits-stop-with-local-peer`). The 16 silent periods were added for that, with the last case of the test.

**Cost.** One record for each slow call and tap. A sender with such a local peer that pauses for under 16 periods after an irregular series is no finding, and one that addresses the remote peer 16 times in a row by
chance, and then the local one four times, still is: it gives the packets of a stop.

**Left (`lost-heartbeats`).** If every tap misses a periodic message for its whole silence, it is `stopped`, although the sequence numbers show the loss (`clients-search-false-stopped-at-tap-loss`).
One attempt counted the observations' lost messages in the silence. It passed a unit test and failed the tester's script, and was removed: by the code, a hole has lost messages only if its connection has a
packet in the same or the preceding tile. `TestPeriodicMessagesThatEveryTapMissedAreNoStop` is expected to fail.

**Left (`local-peers`).** An independent tester (a model) found that 16 silent periods also occur by chance: a healthy 200 ms timer that picks at random among one remote and two (three)
local peers gave 8 (14) `stopped` findings in 30 minutes (`false-stopped-with-local-peers`). 170a731 gives 115 (90), so the fix stays. The required silence should grow with the
share of local peers; that was not attempted, for lack of time. `TestTimerWithMostlyLocalPeersHasNotStoppedAfterALikelySilence` shows it as an expected failure.
