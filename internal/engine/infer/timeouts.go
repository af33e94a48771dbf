package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// A timeout that the model lacks shows in production: many calls that get no reply are followed, after one and the same wait, by a failure or
// by their repetition. No run needs to be known for that.

// openCall is a sent call that was overdue until end.
type openCall struct {
	*wire.Event
	end int64
}

// timeoutSearch holds the calls and reactions near one tile.
type timeoutSearch struct {
	*scope
	calls [][]openCall // by stream, the latest first
	// repetitions holds the sent calls of each stream, and failures the sent failures. Both descend in time.
	repetitions [][]*wire.Event
	failures    []*wire.Event
	// triggers holds the received calls that are open for at least minStall, the latest first.
	triggers   []openCall
	replyTimes map[wire.Ref]int64
}

// wait is the time from one of the open calls of a stream to a message that can be the reaction to its timeout.
type wait struct {
	duration int64
	call     int
}

// hasTimeoutSymptom reports whether several runs or messages of the solved problem suggest a timeout that the model lacks.
func (p *problem) hasTimeoutSymptom() bool {
	if !slices.ContainsFunc(p.window.Host.Senders, lacksTimeout) {
		return false
	}
	count := 0
	for _, index := range p.window.Requests {
		call := &p.window.Events[index]
		if p.isUnexplained(index) || call.Kind == wire.KindCall && !call.IsConnectionAttempt() && p.isOverdueCall(call) {
			count++
		}
	}
	for _, slow := range p.window.SlowReplies {
		if reply := &p.window.Events[slow.Event]; reply.Partner == assign.None && reply.IsOutbound && reply.IsFailure {
			count++
		}
	}
	return count >= minTimeoutSamples
}

func (p *problem) isOverdueCall(call *lattice.Event) bool {
	end := p.window.Horizon
	if call.Partner != assign.None {
		end = p.window.Events[call.Partner].Time
	}
	return call.Stream >= 0 && mayHaveExpired(p.window.Host.Senders[call.Stream], (end-call.Time).Nanoseconds())
}

func lacksTimeout(senders []program.Sender) bool {
	return slices.ContainsFunc(senders, func(sender program.Sender) bool { return sender.Operation == program.Call && sender.Timeout == 0 })
}

// mayHaveExpired reports whether a timeout that the model lacks can have ended a call of senders within duration.
func mayHaveExpired(senders []program.Sender, duration int64) bool {
	return slices.ContainsFunc(senders, func(sender program.Sender) bool {
		return sender.Operation == program.Call && sender.Timeout == 0 && sender.IsOverdue(delay.FromNanoseconds(duration))
	})
}

// listEnduredWaits returns, by stream, how long the runs with a successful reply have waited for their overdue calls.
func (p *problem) listEnduredWaits() [][]int64 {
	waits := make([][]int64, len(p.window.Host.Streams))
	for run, root := range p.roots {
		path, reply := p.assignment.Lattices[run].Path, p.window.Events[root.Event].Partner
		if p.window.Events[root.Event].IsOutbound || reply == assign.None || !p.window.Events[reply].IsSuccess || p.isImplausible(run) ||
			p.hashFailures(run, path) != 0 {
			continue
		}
		for index := range p.iterateEvents(run) {
			if call := &p.window.Events[index]; call.IsOutbound && call.Kind == wire.KindCall && call.Partner != assign.None && call.Partner < reply {
				for _, stream := range p.window.Host.GetTraits(call.Type).Streams {
					wait := (p.window.Events[call.Partner].Time - call.Time).Nanoseconds()
					if p.window.Host.Streams[stream].From == call.From && mayHaveExpired(p.window.Host.Senders[stream], wait) {
						waits[stream] = append(waits[stream], wait)
					}
				}
			}
		}
	}
	return waits
}

// findTimeouts returns the Timeouts and MinTimeouts that the visible tiles and those before them reveal. It reads back for maxReadDelay,
// and on from each tile with an overdue call that lasts into the visible range. enduredWaits is the result of listEnduredWaits.
func (s *scope) findTimeouts(enduredWaits [][]int64) (timeouts, minTimeouts []program.Wait, err error) {
	search := timeoutSearch{scope: s, replyTimes: map[wire.Ref]int64{}}
	search.calls, search.repetitions = make([][]openCall, len(s.host.Streams)), make([][]*wire.Event, len(s.host.Streams))
	first := s.core.Start - maxReadDelay
	for tile := timeline.TileAt(s.visible.End - 1); tile >= timeline.TileAt(max(first, s.core.Start-maxTimeoutLookback)); tile-- {
		observation, err := s.observations.ReadObservation(tile, true)
		if err != nil {
			return nil, nil, err
		}
		first = min(first, search.addEvents(observation.Events))
	}
	for index, stream := range s.host.Streams {
		timeout, openBound := search.findCommonWait(index), findMinTimeout(search.listOpenWaits(index))
		// Callers that wait for longer than any series of retries show that the common wait is that of an enclosing call.
		if timeout > 0 && openBound/maxSilentAttempts < timeout && !hasEnclosingTimeout(s.host, index) {
			timeouts = append(timeouts, program.Wait{Caller: stream.From, Type: stream.Type, Duration: timeout})
		} else if bound := max(openBound, findMinTimeout(enduredWaits[index])); bound > 0 && s.host.Senders[index][0].IsMined {
			minTimeouts = append(minTimeouts, program.Wait{Caller: stream.From, Type: stream.Type, Duration: bound})
		}
	}
	return timeouts, minTimeouts, nil
}

// findMinTimeout returns the duration that minTimeoutSamples of waits reach, or 0. It sorts waits.
func findMinTimeout(waits []int64) delay.Ticks {
	if len(waits) < minTimeoutSamples {
		return 0
	}
	slices.Sort(waits)
	return roundTimeout(waits[len(waits)-minTimeoutSamples])
}

// listOpenWaits returns how long each overdue call of stream has kept a received call of its sender open, which directly precedes it.
func (t *timeoutSearch) listOpenWaits(stream int) (waits []int64) {
	for _, call := range t.calls[stream] {
		index, _ := slices.BinarySearchFunc(t.triggers, call.Time, func(trigger openCall, time int64) int { return cmp.Compare(time, trigger.Time) })
		for ; index < len(t.triggers) && call.Time-t.triggers[index].Time < competingCallDistance; index++ {
			trigger := t.triggers[index]
			handler := t.host.FindProgram(trigger.To, trigger.Type)
			isAwaited := trigger.end >= call.end && trigger.end-call.end < competingCallDistance
			if trigger.To == call.From && handler != nil && isAwaited && handler.AwaitsOnly(call.Type) && mayShareRun(trigger.Event, call.Event) {
				waits = append(waits, call.end-call.Time)
				break
			}
		}
	}
	return waits
}

// hasEnclosingTimeout reports whether the calls of stream can lie within a hidden call for which the model has a timeout.
func hasEnclosingTimeout(host *program.Host, stream int) bool {
	return slices.ContainsFunc(host.Programs, func(handler *program.Program) bool {
		return slices.ContainsFunc(handler.Messages, func(call *program.Instruction) bool {
			return call.Timeout > 0 && slices.ContainsFunc(handler.Targets[call.Index].Hidden, func(callee *program.Program) bool {
				return callee.Summary.Sends[stream] > 0
			})
		})
	})
}

// addEvents adds a tile that precedes the added ones. It returns the time from which earlier tiles can hold more evidence.
func (t *timeoutSearch) addEvents(events []wire.Event) (first int64) {
	first = t.core.Start
	for index := len(events) - 1; index >= 0; index-- {
		event := &events[index]
		end := cmp.Or(t.replyTimes[event.Ref()], t.visible.End)
		if event.Call != nil {
			t.replyTimes[*event.Call] = event.Time
		} else if !event.Outbound && event.Kind == wire.KindCall && end-event.Time >= minStall {
			t.triggers = append(t.triggers, openCall{event, end})
		}
		if !event.Outbound || event.Origin != wire.Captured || event.MaxQueueDelay > 0 || event.ConnectionError != wire.NoConnectionError {
			continue
		}
		if event.Failure {
			t.failures = append(t.failures, event)
			if event.Call != nil && event.Time >= t.visible.Start {
				first = min(first, event.Call.Time)
			}
		}
		if event.Kind != wire.KindCall {
			continue
		}
		for _, stream := range t.host.GetTraits(event.Type).Streams {
			if t.host.Streams[stream].From != event.From {
				continue
			}
			t.repetitions[stream] = append(t.repetitions[stream], event)
			if mayHaveExpired(t.host.Senders[stream], end-event.Time) {
				if t.calls[stream] = append(t.calls[stream], openCall{event, end}); end >= t.visible.Start {
					first = min(first, event.Time-timeline.TileLength)
				}
			}
		}
	}
	return first
}

// listWaits returns the waits of calls, which are of stream, in ascending order.
func (t *timeoutSearch) listWaits(stream int, calls []openCall) (waits []wait) {
	for position, call := range calls {
		addWaits := func(reactions []*wire.Event, isReaction func(*wire.Event) bool) {
			end, _ := slices.BinarySearchFunc(reactions, call.end, func(event *wire.Event, time int64) int { return cmp.Compare(time, event.Time) })
			for _, reaction := range reactions[end:] {
				if !mayHaveExpired(t.host.Senders[stream], reaction.Time-call.Time) {
					break
				}
				// Messages that leave together are one reaction.
				if last := len(waits) - 1; isReaction(reaction) && last >= 0 && waits[last].call == position &&
					max(waits[last].duration-(reaction.Time-call.Time), reaction.Time-call.Time-waits[last].duration) < timeoutTolerance/4 {
					waits[last].duration = min(waits[last].duration, reaction.Time-call.Time)
				} else if isReaction(reaction) {
					waits = append(waits, wait{reaction.Time - call.Time, position})
				}
			}
		}
		addWaits(t.repetitions[stream], func(other *wire.Event) bool {
			return countSharedValues(other, call.Event) > 0 || countSharedValues(other, other) == 0
		})
		addWaits(t.failures, func(failure *wire.Event) bool { return failure.Call == nil || failure.Call.Time <= call.Time })
	}
	slices.SortStableFunc(waits, func(a, b wait) int { return cmp.Compare(a.duration, b.duration) })
	return waits
}

// findCommonWait returns the shortest wait that a third of the open calls of stream share, and that chance does not explain, or 0.
func (t *timeoutSearch) findCommonWait(stream int) delay.Ticks {
	// The calls of a fanout are one sample.
	calls := slices.CompactFunc(slices.Clone(t.calls[stream]), func(a, b openCall) bool { return a.To != b.To && a.Time-b.Time < timeoutTolerance })
	if len(calls) < minTimeoutSamples {
		return 0
	}
	calls = selectEvenly(calls, maxTimeoutSamples)
	waits := t.listWaits(stream, calls)
	findFirst := func(duration int64) int {
		index, _ := slices.BinarySearchFunc(waits, duration, func(w wait, duration int64) int { return cmp.Compare(w.duration, duration) })
		return index
	}
	for index, shortest := range waits {
		start := shortest.duration
		matchCount, openCount := countCalls(waits[index:findFirst(start+timeoutTolerance)]), 0
		if matchCount < minTimeoutSamples {
			continue
		}
		for _, call := range calls {
			if call.Time+start <= call.end {
				openCount++
			}
		}
		// The waits on both sides of the candidate give the share of the calls that match by chance.
		end, radius := start+2*timeoutTolerance, start/2
		neighborCount := 1 + max(index-findFirst(start-radius), findFirst(end+radius)-findFirst(end))
		chance := float64(neighborCount) / float64(openCount) * float64(timeoutTolerance) / float64(radius)
		if 3*matchCount >= openCount && isSignificant(matchCount, openCount, chance) {
			return roundTimeout(waits[index+(findFirst(end)-index)/3].duration - reactionDelay)
		}
	}
	return 0
}

// countCalls returns the number of distinct calls of waits.
func countCalls(waits []wait) (count int) {
	var isCounted [maxTimeoutSamples]bool
	for _, next := range waits {
		if !isCounted[next.call] {
			isCounted[next.call], count = true, count+1
		}
	}
	return count
}

// isSignificant reports whether count of total trials, each with the probability chance, are far too many for chance.
func isSignificant(count, total int, chance float64) bool {
	probability := 1.0
	for index := range count {
		probability = float64(probability*chance) * float64(total-index) / float64(index+1)
	}
	return probability < maxChanceProbability
}

// roundTimeout drops the digits of duration that differ between tiles, so that those share a variant.
func roundTimeout(duration int64) delay.Ticks {
	unit := delay.Ticks(1)
	ticks := delay.FromNanoseconds(duration)
	for unit*timeoutResolution < ticks {
		unit *= 2
	}
	return (ticks + unit/2) / unit * unit
}

// selectEvenly returns at most limit elements of list, at equal distances.
func selectEvenly[T any](list []T, limit int) []T {
	if len(list) <= limit {
		return list
	}
	selected := make([]T, limit)
	for index := range selected {
		selected[index] = list[index*len(list)/limit]
	}
	return selected
}
