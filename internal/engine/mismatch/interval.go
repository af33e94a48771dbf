package mismatch

import (
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

const (
	// minProfiledDelays is the number of samples from which the quartiles of a delay count as known.
	minProfiledDelays = 20
	// minStepConfidence is that from which the position of a step in its run counts as known.
	minStepConfidence = 0.8
	// minStackDelay is the time in which an idle machine wakes a process for a packet. A busy test environment does not show it.
	minStackDelay = int64(250 * time.Microsecond)
)

// quartiles describes a delay, in nanoseconds. Those of a sum are taken as the sums of those of its parts, which is too wide.
type quartiles struct{ lower, median, upper int64 }

func newQuartiles(histogram model.Histogram) quartiles {
	return quartiles{histogram.Percentile(25), histogram.Percentile(50), histogram.Percentile(75)}
}

func (q *quartiles) addDelay(other quartiles) {
	*q = quartiles{q.lower + other.lower, q.median + other.median, q.upper + other.upper}
}

// profiledDelays holds the delays that the profile shows reliably.
type profiledDelays struct {
	byStep       map[string]quartiles
	isConcurrent map[string]bool
	localTransit quartiles
	// stackDelay bounds what a capture adds to an interval of the profile: the way from the tap to the application, and back.
	stackDelay int64
	// callOverhead is the part of a profiled round trip that lies outside the handlers of both ends.
	callOverhead int64
}

func findProfiledDelays(source *model.Model) profiledDelays {
	d := profiledDelays{
		byStep: map[string]quartiles{}, isConcurrent: map[string]bool{}, localTransit: newQuartiles(source.LocalTransit),
		stackDelay: max(source.RemoteTransit.Percentile(50), minStackDelay), callOverhead: 2 * source.RemoteTransit.Percentile(50),
	}
	// A hidden message may be a function call, or pass the same stack as a remote one, whichever it did in the profile.
	d.localTransit.lower = 0
	if len(source.LocalTransit) == 0 {
		d.localTransit.upper = d.stackDelay
	}
	for _, rule := range source.Rules {
		for step, isConcurrent := range rule.ListConcurrentSteps() {
			d.isConcurrent[step.Name] = isConcurrent
		}
		for step := range model.WalkSteps(rule.Steps) {
			if step.Sharing != nil { // the wait for a shared call is no step of a run
				break
			} else if rule.IsProxy { // it only passes its own stack
				d.byStep[step.Name] = quartiles{0, d.stackDelay / 2, d.stackDelay}
			} else if step.Delay.Total() >= minProfiledDelays {
				d.byStep[step.Name] = newQuartiles(step.Delay)
			}
		}
	}
	return d
}

// interval is the time from a captured message of a run to the sent one that follows from it through hidden steps, if any.
type interval struct {
	rule     string // of the message with which it starts
	duration int64
	profiled quartiles
	// canBeShort: it has hidden steps, and each of them waits for the one before. A test environment with few workers
	// delays the others more than production does.
	canBeShort bool
}

// listIntervals returns the intervals of run whose every delay is known. It omits those with a failure, whose path is chosen to fit their duration.
func (d *profiledDelays) listIntervals(run *infer.Run) (intervals []interval) {
	for index := range run.Steps {
		if step := &run.Steps[index]; index > 0 && isExact(step.Event) && step.Event.Outbound {
			if measured, isKnown := d.measureInterval(run, index); isKnown {
				intervals = append(intervals, measured)
			}
		}
	}
	return intervals
}

// isExact reports whether the time of event, which may be nil, is that at which its host wrote or could read it.
func isExact(event *wire.Event) bool {
	return event != nil && event.Origin == wire.Captured && event.PeerTime == 0 && event.MaxQueueDelay == 0 && event.BodyDelay == 0 &&
		event.ConnectionError == wire.NoConnectionError
}

// measureInterval returns the interval that ends with the step at index.
func (d *profiledDelays) measureInterval(run *infer.Run, index int) (measured interval, isKnown bool) {
	last := &run.Steps[index]
	for isSequential, hasHiddenStep := true, false; ; hasHiddenStep = true {
		delay, isProfiled := d.byStep[run.Steps[index].Rule]
		previous, isReceived := findPredecessor(run, index)
		if !isProfiled || previous == infer.NoStep || run.Steps[index].Failure || run.Steps[index].Confidence < minStepConfidence {
			return measured, false
		}
		measured.profiled.addDelay(delay)
		isSequential = isSequential && !d.isConcurrent[run.Steps[index].Rule]
		if start := &run.Steps[previous]; start.Event != nil || previous == 0 {
			measured.rule, measured.duration, measured.canBeShort = start.Rule, last.SendTime-start.SendTime, isSequential && hasHiddenStep
			measured.duration -= min(d.boundLibraryDelay(previous == 0), max(measured.duration-measured.profiled.median-d.stackDelay, 0))
			return measured, isExact(start.Event)
		}
		if isReceived {
			measured.profiled.addDelay(d.localTransit)
		}
		index = previous
	}
}

// boundLibraryDelay returns how much longer than stackDelay the libraries can take to parse the first message of an interval, and to write
// the last. Spans leave that out, and do not show how callOverhead divides among the four ends of a call, so these two can have all of it. A
// trigger can also wait as long again for its connection to be accepted, which the warm connections between traced services do not show.
func (d *profiledDelays) boundLibraryDelay(startsWithTrigger bool) int64 {
	bound := d.callOverhead
	if startsWithTrigger {
		bound += d.callOverhead
	}
	return max(bound-d.stackDelay, 0)
}

// findPredecessor returns the step at whose receipt or send the delay of the step at index begins. It returns infer.NoStep
// after a failed call, within a fanout, and if the step waits for several of which one is hidden.
func findPredecessor(run *infer.Run, index int) (previous int, isReceived bool) {
	step := &run.Steps[index]
	previous, isReceived = infer.NoStep, true
	for _, awaited := range step.After {
		if len(step.After) > 1 && run.Steps[awaited].Event == nil {
			return infer.NoStep, false
		}
		if previous == infer.NoStep || run.Steps[awaited].ReceiveTime > run.Steps[previous].ReceiveTime {
			previous = awaited
		}
	}
	if previous == infer.NoStep {
		return previous, false
	}
	start := run.Steps[previous].ReceiveTime
	for earlier := step.Parent + 1; earlier < index; earlier++ {
		switch sibling := &run.Steps[earlier]; {
		case sibling.Parent != step.Parent:
		case sibling.TimedOut || sibling.Aborted || sibling.SendTime >= start && sibling.Rule == step.Rule:
			return infer.NoStep, false
		case sibling.SendTime >= start && sibling.Kind != wire.KindCall: // an open call is in a parallel branch
			previous, isReceived = earlier, false
		}
	}
	return previous, isReceived
}
