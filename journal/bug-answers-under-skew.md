# Answers that differed from the files under skew

Seed 70409 had four `wrong-answer` violations once, and [its history was lost](fault-schedules-under-skew.md). Its machine was overloaded.

**Method.** Schedules with a paused agent, a skew of 1.9 s, a late partition and twice the queries; every second one had all the choices of 70409. In two series each host's replay also stalled for up to
400 ms about every 2 s, as under overload. That takes the skew above its limit at times, which the checker does not know.

| Build | Seeds | Stalls | Schedules | `wrong-answer` | `trace-invariant` | Only `wrong-missing` |
|---|---|---|--:|--:|--:|--:|
| Before | 71500 to 71515 | No | 16 | 0 | 0 | 0 |
| Before | 71700 to 71741 | Yes | 42 | 1 | 11 | 1 |
| After | 71700 to 71759 | Yes | 60 | 0 | 3 | 6 |
| After, with a takeover in every second one | 71801 to 71824 | No | 24 | 0 | 0 | 0 |

Every `wrong-missing` that the reports quote named `clock_skew`. The true skew of those tiles was not measured.

## A delta lacked a time

Seed 71706, with the choices of 70409, had four violations too: one partial final answer, compared by two rules, and asked twice. One `receive_time` differed by 32 µs. That 70409 had this cause is an inference.

A recovered TCP segment was dated after its captured successor, which raised that one's `EffectiveTime`. A delta compares only the flows that are not *separable*, or that the decoder read from other tiles.
So it lacked the change in the first tile of a connection that is older than the capture, and its checksum omits that time. The bug needs no skew, only an uncertain clock.
A connection whose inbound numbers decrease is no longer separable. On the recorded packets with generated stalls, 6 of 49,896 tiles differed from their deltas before, and none after.
Random loss with 2 ms of jitter on a simulated workload did not show it.

## A complete result named later time

**Wrong guess** for 70409, but a bug: [narrowed dependencies](bug-live-timeline.md). 4,000 generated queries under watermarks showed nothing, but 10 of 10,633 complete observations became partial with more data, and so did one
query aimed at them. If one packet's offset is unusual, the join compares the peer's tile at the peer's own time first, and so reads the host's tap 2 s later.

| Option | Outcome |
|---|---|
| Name all absent coverage of a shifted peer again | Rejected: 37 of 180 generated coverages had a changed observation (before: 4 of 75), since every reader of a repair inherits that |
| Skip the join if the segments in the window have copies at the known shift | 0 of 11,496; rejected, since a clock step can put a missed segment outside the window |
| Skip it if all segments of the peer's tile have | Chosen: 0 of 11,488 |

With the watermarks of all hosts advanced at random, 5 of 180 coverages of `TestObservationWithoutTransientGapNeverChanges` changed both before and after the second option. Only their named ranges did (`skewed-hole`).

## A doubled reply

If the skew passed 2.1 s between a call and its reply, each tap's copy of the reply was a step with a false `capture_loss`, even in a complete answer. Equal replies of joined calls are now joined at any distance.
The three remaining `trace-invariant` failures are events or calls in two traces. Nothing joins those, and a skew that passes the limit so briefly is not detected. No fix was tried, and no test has that case.

## The checker after a takeover

In seed 70625 the second agent declared 0.16 s as downtime, and the first delivered its packets 4 s later. The oracle's earlier views served them from the arrival of the downtime on. They now have that range as `not_captured`,
and still need exact bytes. With the engine of its time, the recorded history fails before this change and passes after it.

## Not fixed

**A mirror pause passes for a capture filter** (70544). Counting interrupted tiles as uncovered, by a search that reads no repair, does not deadlock and removes the diagnosis from that history. It was rejected: the segment is still
recovered 1.9 s from its time, and nothing would name that. It also leaves `TestMirrorPauseUnderSkewIsNoCaptureFilter` failing. The segment must stay unrecovered, but without skew the same captures call for its recovery.

**`false-skew`** (`link-interruption`, seed 53400, examined only for this). `EstimateClock` gives up after three tiles of undelivered datagrams. `listMissed` then takes its clock from one datagram that the interruption
delayed by 2.03 s. Ignoring a one-sided clock with few anchors was not built: under a real skew, a sparse one-way flow would get a complete answer with a misdated message. Searching for the clock from before the interruption is the likely fix.
