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

## Periodic messages that every tap missed

**Found by** an independent tester (a model) of the clients (`clients-search-false-stopped-at-tap-loss`): 1.2 s of loss was `stopped`, although the sequence numbers showed it.

**Cause.** A silence was judged by its length alone. A first attempt counted the observations' lost messages and failed, since a hole on an idle connection has none.

**Fix.** For the first message of an activity, an entry walks back to the stream's previous one (`findLossStart`). If the gaps in the sequence numbers of its flow explain all but half a silence, and the
timer goes on, there is no finding. `TestPeriodicMessagesThatEveryTapMissedAreNoStop` failed before.

**A regression**, found by an independent tester (a model) of the change: one lost segment of a resuming sender hid a stop of 6 s. A gap now explains its time only if it holds the timer's number of
messages, within 10%. `TestLostBurstOfAResumingSenderHidesNoStop` failed before; the case and its control hold.

**Cost.** An entry reads one period of earlier observations, and has one more number for each activity. A live search that lists a stop is partial for 8 s longer, or until the timer resumes.

**What that left.** Until the flow resumes, a stop and a loss give identical captures, so the wait had a limit of 8 s. RaSTA, and shared or alternating connections, were not judged at all.

**Second fix (`lost-heartbeats`).** A resumption now has one of four grades of evidence. A gap that fits the timer's period on its own flow (the stream's period over the flow's share of it) is a loss.
A gap that can hold enough of the messages makes the stop `possible`; on RaSTA that needs a time without any packet of the peer, since heartbeats take sequence numbers. Without a resumption, a
stop is certain only if some tap captured other packets meanwhile. The resumption is sought as long as a reply is, for the model's longest activation.

| Attempt | Result |
|---|---|
| Wait longer than 8 s only if the taps capture nothing | Fixed blackouts, but not the original test, whose taps miss one flow and keep capturing others |
| Probe the flow at doubling distances, without a limit (not built) | Every block with a real stop would depend on all later time, and never be final |
| One limit, the longest activation (chosen) | The 11 rows of `TestPeriodicMessagesThatEveryTapMissedAreNoStop` that failed before pass. A live search with a stop is partial for up to 40 s instead of 8 s |

**Left (`lost-heartbeats`).** If every tap misses only that flow for longer than the longest activation, and captures others, it is a certain stop (the same test, as an expected failure).

## Timers with mostly local peers

**Found by** an independent tester (a model) of the fix (`false-stopped-with-local-peers`): a healthy 200 ms timer that picks at random among one remote and two (three) local peers gave 8 (14) findings in 30 minutes.

**Cause.** 16 silent periods sufficed, whatever the share of local peers.

**Fix.** `countSilentPeriods` requires a silence that a uniform choice gives once in 65,536 messages: 16, 28 and 39 periods for one, two and three local peers.
`TestTimerWithMostlyLocalPeersHasNotStoppedAfterALikelySilence` failed before.

**Cost.** A shorter stop of such a timer is no finding; it gives the packets of a healthy one. At that probability, a healthy one still gives the packets of a stop.
