# A hole in a capture passed for the time before it

Bug 17.1. An independent tester (a model), who checked a record of clients' requests, found `record-agent-restart-blames-healthy-host` and `record-slow-search-omits-calls-in-downtime`.

**How it showed.** A healthy host's agent restarted while another host was dead. 47 of 109 `complete` answers then differed from those of tcpdump's files, and 19 failures named the healthy host at 0.99 or more.
A complete search for slow calls listed 2 of 8.

**Cause.** `not_captured` meant both "before or after the capture", which merely ends a search, and "between two captures", which can hide what the search is for. Every filter dropped both.

## The mark

Each source calls `timeline.MarkHoles` with the hull of the host's captures, and `IsUnreadable` holds for a hole. `MattersInMargin` is gone.

| Option | Outcome |
|---|---|
| A field of `Missing` | Rejected by reading: five encodings and the bundle would each have to carry it, and one that forgot would give a wrong answer silently |
| A new reason | Rejected: programs compare `not_captured` |
| A prefix of `Detail` | Chosen. Every encoding has it, and users see it. Any non-empty detail would not do, since a host without a file has one |
| Only an agent's declared downtime is a hole | Rejected: an import of files with a hole leaves unowned time, and must answer as the files do |

The hull's first tile is exempt, since an agent owns it from before its first packet. A later import turns the time after the previous one into a hole, so the coverage version now hashes the hull within its range.
Without that, a stored record would have kept the old reading.

## Who must name a hole

`TestCompleteAnswerBesideAHoleHasTheBytesOfTheWholeCapture` cuts holes of 0.06 to 3 s into six workloads. It fails without the mark. Seed 72001 was used for tuning, and 72011 and 72012 for the figures.

| Option | Complete, of 1,600 | Different bytes | Confident causes in `host-reboot`, signalling / random (release 50 / 76%) |
|---|--:|--:|---|
| Every stage, as for expired time | 383 | 0 | 31 / 62% |
| The same, and a peer's range lowers a confidence only near the run | not counted | not counted | 39 / 64% |
| That, and the stages of an observation pass over a hole | 582 | 0 | 47 / 65% |

The first option also hid a capture filter for 32 s after a restart (`TestUncapturedTimeHidesNoSignOfAFilter`): the diagnoses count signs on both sides of a hole, and must not stop at it.
So the last was chosen. The searches for blocked flows, connectivity, replies, runs and lock holders name a hole.

Three faults of that version showed later:

- The search for recent blocks gave up after 2 s of a hole, and then had to name it for two minutes. The case's own check of healthy time, 24 s later, failed. It now passes over the hole, whose length bounds how long it can hide a block.
- With 48 holes and 1,587 complete answers, one had a wrong cause at 0.95: the retransmissions of a blocked flow lay in the hole, so the solver never asked for blocks, and chose a hidden timeout. A run with such a timeout now names the hole.
- An independent tester (a model) of this fix found `decoding-hole-makes-answers-partial-after-two-minutes`: while the far end of that search lay in a hole, the hole counted as endless. The search now goes on to its start
  (`TestHoleHidesABlockOnlyUntilItsNextRetransmission`, which failed before). All 2,472 complete answers of that tester's 168 holes equalled those of the whole captures.

## Cost, and what remains

- In `host-reboot`, the rebooted host's downtime is a hole. `complete` falls from 38 / 47% to 8 / 15%, and confident causes as in the table. Right causes (99%) and `complete-except-dead` (94%) are unchanged. The captures cannot tell a dead host from a dead agent.
- In `outage-mix`, which has reboots too, `complete` fell from 65 to 24% on the tester's seed 913.
- A capture that *starts* during an outage still blames its healthy host, at 0.95 (`decoding-capture-started-in-outage-blames-healthy-host`). Not attempted: treating that time as a hole would make every hidden timeout in a capture's first
  two minutes partial. The first retransmission shows the block, but lies after the tiles that the solver sees.
- A search for a lock's holder that passes a hole makes the answer partial.
- One of the 1,587 answers still differs: the end of a `possible_loss` by 1.8 µs, since the clock estimate used other packets (`hole-estimates`).

## Changed expectations

Eight tests of the collector, the agent and the fault checker compare `Missing` exactly, and now expect the detail. The oracle marks holes from its own record of segments.
`TestReplyAfterADowntimeProvesALossOnlyAfterALowerCallID` expects `partial` for one row, with the same trace: its run is solved beside tiles within 2 s of the hole.
