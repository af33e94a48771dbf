package resource

import (
	"iter"
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Filter selects the events of a scan.
type Filter struct {
	Accept func(*wire.Event) bool // called concurrently
	// Skip, unless nil, omits an accepted event. It is called in the order of the scan, after the later events are visited.
	Skip func(*wire.Event) bool
	// Locks, if not empty, lets the scan omit the events whose runs neither acquire nor release any of them.
	Locks []LockID
	// TracksLoss makes the scan update History.HasPassedLoss.
	TracksLoss bool
}

// History is the past of one host.
type History interface {
	// ScanBackward yields the accepted events before end, the latest first. It ends before an event that is earlier
	// than *start, which the caller may change meanwhile, or where the captures begin.
	ScanBackward(start *int64, end int64, filter Filter) iter.Seq2[*wire.Event, error]
	// FindRun returns the run of event, or nil if it is not available.
	FindRun(event *wire.Event) (*infer.Run, error)
	// HasPassedLoss reports whether the scans have so far passed an event for which Catalog.MayBeLostLockUse holds.
	HasPassedLoss() bool
	// OpenHost returns the past of another host. The answer depends on what its scans lack too.
	OpenHost(host deployment.HostIndex) History
	// FindOtherHosts returns the other hosts on which component has served requests in span while it was silent on this one,
	// and whether a tap that can show another one has a hole, or was not read for all of those silences.
	FindOtherHosts(component deployment.ComponentIndex, span timeline.Range) (hosts []deployment.HostIndex, isUncertain bool, err error)
}

// scanRuns calls visit once with the run of each event that History.ScanBackward yields.
func scanRuns(history History, start *int64, end int64, filter Filter, visit func(*infer.Run)) error {
	visited := map[wire.Ref]bool{}
	for event, err := range history.ScanBackward(start, end, filter) {
		if err != nil {
			return err
		}
		if visited[event.Ref()] || filter.Skip != nil && filter.Skip(event) {
			continue
		}
		run, err := history.FindRun(event)
		if err != nil {
			return err
		}
		if run != nil {
			MarkEvents(visited, run)
			visit(run)
		}
	}
	return nil
}

// MarkEvents adds the events of run to visited.
func MarkEvents(visited map[wire.Ref]bool, run *infer.Run) {
	for index := range run.Steps {
		if member := run.Steps[index].Event; member != nil {
			visited[member.Ref()] = true
		}
	}
}

// instant is an estimated time with the bounds that wire messages give it.
type instant struct{ earliest, estimate, latest int64 }

// reorderProbability is the probability that two instants whose bounds overlap, and whose estimates are as close as
// they are uncertain, do not have their estimated order. Delays have heavy tails, so it falls only with the inverse of
// the distance.
const reorderProbability = 0.2

// estimatePrecedence returns the probability that a is before b.
func (a instant) estimatePrecedence(b instant) float64 {
	switch {
	case a.latest <= b.earliest:
		return 1
	case a.earliest >= b.latest:
		return 0
	}
	uncertainty := max(a.estimate-a.earliest+b.estimate-b.earliest, 1)
	distance := max(a.estimate-b.estimate, b.estimate-a.estimate, uncertainty)
	probability := float64(reorderProbability*float64(uncertainty)) / float64(distance)
	if a.estimate <= b.estimate {
		return 1 - probability
	}
	return probability
}

// findInstant returns when the receiver handled the request: after the last wire message on which it depends, and
// before the first one that was sent after its reply.
func (u use) findInstant() instant {
	last := max(u.request, u.reply)
	result := instant{findEarliest(u.run, last), u.run.Steps[last].SendTime, math.MaxInt64}
	for _, step := range u.run.Steps[last:] {
		if step.Event != nil && step.Event.Outbound && step.SendTime >= result.estimate {
			result.latest = min(result.latest, step.SendTime)
		}
	}
	if result.latest == math.MaxInt64 {
		result.latest = result.estimate + (result.estimate - result.earliest)
	}
	return result
}

// findLockInstant is findInstant for the use of a lock, which can precede the calls of its handler.
func (u use) findLockInstant() instant {
	result := u.findInstant()
	result.earliest = min(result.earliest, findEarliest(u.run, u.request))
	return result
}

// findEarliest returns the time of the last received wire message that precedes the step at index.
func findEarliest(run *infer.Run, index int) int64 {
	for {
		step := &run.Steps[index]
		if step.Parent == infer.NoStep || step.Event != nil && !step.Event.Outbound {
			return step.ReceiveTime
		}
		index = step.Parent
		if len(step.After) > 0 {
			index = slices.Max(step.After)
		}
	}
}
