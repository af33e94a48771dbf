package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// A run without a failure reply can report its failure by an event. No pairing joins that to its trigger, so the outcomes of the neighboring
// runs (downtime.go) are estimated from the times alone.

// runOutcome says whether the run that starts at time has probably sent a failure.
type runOutcome struct {
	time      delay.Ticks
	hasFailed bool
}

// indexFailureEvents fills w.runOutcomes for each handler with a hidden call that can have sent several failures of w.
func (w *Window) indexFailureEvents() {
	clear(w.runOutcomes)
	for _, handler := range w.Host.Programs {
		if len(w.failureStreams) == 0 || len(handler.Summary.HiddenShares) == 0 || w.MayBeBlocked(handler) {
			continue
		}
		failureTimes := w.listUnexplainedFailureEvents(handler)
		if len(failureTimes) < 2 {
			continue
		}
		if w.runOutcomes == nil {
			w.runOutcomes = map[*program.Program][]runOutcome{}
		}
		if handler.Kind == wire.KindTimer {
			w.runOutcomes[handler] = w.listTimerOutcomes(handler.Period, failureTimes)
		} else {
			w.runOutcomes[handler] = w.listTriggerOutcomes(handler, failureTimes)
		}
	}
}

// listUnexplainedFailureEvents returns the ascending times of the sent failures that handler can have sent, other than replies, those with
// the code of a profiled fault, and those that directly follow a received failure.
func (w *Window) listUnexplainedFailureEvents(handler *program.Program) (times []delay.Ticks) {
	for _, stream := range w.failureStreams {
		for position := 0; position < len(w.streams[stream].candidates) && handler.Summary.Sends[stream] > 0; position++ {
			entry := &w.streams[stream].candidates[position]
			if event := &w.Events[entry.event]; event.IsFailure && !w.Library.HasFaultCode(event.Source) && !w.followsReceivedFailure(entry.event) {
				times = append(times, entry.time)
			}
		}
	}
	slices.Sort(times)
	return times
}

// listTriggerOutcomes gives each of failureTimes to the latest trigger of handler that promptly precedes it and has none yet.
func (w *Window) listTriggerOutcomes(handler *program.Program, failureTimes []delay.Ticks) (outcomes []runOutcome) {
	maxWait, next := slices.Max(handler.Summary.StartDelay)*3/2+minPause/2, len(failureTimes)-1
	for index := len(w.Events) - 1; index >= 0; index-- {
		trigger := &w.Events[index]
		if int(trigger.Handler) != handler.Index || !trigger.IsSuccess || trigger.Partner != assign.None && w.Events[trigger.Partner].IsFailure {
			continue
		}
		for next >= 0 && failureTimes[next] > trigger.Time+maxWait {
			next--
		}
		hasFailed := next >= 0 && failureTimes[next] > trigger.Time
		if outcomes = append(outcomes, runOutcome{trigger.Time, hasFailed}); hasFailed {
			next--
		}
	}
	slices.Reverse(outcomes)
	return outcomes
}

// listTimerOutcomes returns the longest series of failureTimes that lie one period apart, and a success on each side on which w
// holds another firing.
func (w *Window) listTimerOutcomes(period delay.Ticks, failureTimes []delay.Ticks) (outcomes []runOutcome) {
	tolerance := period / timerToleranceDivisor
	lengths, previous, last := make([]int, len(failureTimes)), make([]int, len(failureTimes)), 0
	for index, time := range failureTimes {
		earlier, _ := slices.BinarySearch(failureTimes, time-period-tolerance)
		if previous[index] = -1; earlier < index && failureTimes[earlier] <= time-period+tolerance {
			lengths[index], previous[index] = lengths[earlier]+1, earlier
		}
		if lengths[index] > lengths[last] {
			last = index
		}
	}
	if next := failureTimes[last] + period; next+tolerance < w.Horizon {
		outcomes = append(outcomes, runOutcome{next, false})
	}
	for index := last; index >= 0; index = previous[index] {
		outcomes = append(outcomes, runOutcome{failureTimes[index], true})
	}
	if earlier := outcomes[len(outcomes)-1].time - period; earlier-tolerance > w.Events[0].Time {
		outcomes = append(outcomes, runOutcome{earlier, false})
	}
	slices.Reverse(outcomes)
	return outcomes
}

// findEventNeighbors is findNeighbors for a run of handler without a failure reply, whose first wire message is at time.
func (b *Builder) findEventNeighbors(handler *program.Program, time delay.Ticks) {
	n, outcomes := &b.neighbors, b.Window.runOutcomes[handler]
	own, isFound := slices.BinarySearchFunc(outcomes, time, func(outcome runOutcome, time delay.Ticks) int { return int(outcome.time) - int(time) })
	if !isFound && (handler.Kind != wire.KindTimer || own == len(outcomes) || outcomes[own].time-time >= handler.Period) || !outcomes[own].hasFailed {
		return
	}
	for side, direction := range [...]int{-1, 1} {
		for index := own + direction; index >= 0 && index < len(outcomes) && !n.sides[side].isFull(); index += direction {
			n.sides[side].addOutcome(outcomes[index].hasFailed)
		}
	}
	n.profiledShare = handler.Summary.FailureSendShare
	n.failureShare = max(n.profiledShare, minBurstFailureShare)
	n.rootFaultOdds, n.isFromEvents = n.computeFaultOdds(1), true
}
