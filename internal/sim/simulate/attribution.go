package simulate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/truth"
)

// attribution finds the faults behind failed calls. It uses only the true times of steps, so it serves recorded runs too.
type attribution struct {
	system *app.System
	origin int64
	// transitFaults holds the faults that delayed or lost a message between hosts.
	transitFaults map[*Step][]int
}

// AttributeFaults sets Faults on each call that timed out or was aborted. result must hold every trace of the run.
func AttributeFaults(system *app.System, result *Result) {
	a := &attribution{system, result.Origin, map[*Step][]int{}}
	flows := map[*Flow][]*Step{}
	for _, trace := range result.Traces {
		for _, step := range trace.Steps {
			if step.Flow != nil {
				flows[step.Flow] = append(flows[step.Flow], step)
			}
		}
	}
	for flow, steps := range flows {
		slices.SortStableFunc(steps, func(a, b *Step) int { return cmp.Compare(a.SendTime, b.SendTime) })
		a.markTransits(flow, steps)
	}
	for _, trace := range result.Traces {
		for _, step := range trace.Steps {
			if step.TimedOut || step.Aborted {
				step.Faults = slices.Compact(slices.Sorted(slices.Values(a.listFaults(step, step.FailureTime))))
			}
		}
	}
}

func (s *Step) getTransit() timeline.Range {
	return timeline.Range{Start: s.SendTime, End: cmp.Or(s.ReceiveTime, math.MaxInt64)}
}

// markTransits marks the messages of a flow that were in transit during a fault of its path, and those that TCP held behind
// them. A field link counts only for a message that took half as long again as the path's delay, so was retransmitted or lost.
func (a *attribution) markTransits(flow *Flow, steps []*Step) {
	var pathDelay time.Duration
	for _, fault := range a.system.Faults {
		if fault.Kind == truth.FieldLink && fault.LiesBetween(flow.Hosts) {
			pathDelay += fault.Delay
		}
	}
	for index, fault := range a.system.Faults {
		if len(fault.Components) > 0 || !fault.LiesBetween(flow.Hosts) {
			continue
		}
		interval := fault.GetInterval(a.origin)
		blocked := interval
		for _, step := range steps {
			transit := step.getTransit()
			if transit.End-transit.Start <= int64(pathDelay*3/2) || !transit.Overlaps(blocked) {
				continue
			}
			a.transitFaults[step] = append(a.transitFaults[step], index)
			if flow.Transport == app.TCP && transit.Overlaps(interval) {
				blocked.End = max(blocked.End, transit.End)
			}
		}
	}
}

// listFaults returns the faults that held up call before deadline: its transit, its handler, the calls of that handler, or its reply.
func (a *attribution) listFaults(call *Step, deadline int64) []int {
	faults := slices.Clone(a.transitFaults[call])
	deadline = min(deadline, cmp.Or(call.FailureTime, deadline))
	pending := timeline.Range{Start: call.SendTime, End: deadline}
	children := slices.DeleteFunc(slices.Clone(call.Trace.Steps[call.Index:]), func(step *Step) bool { return step.FindParent() != call })
	for _, child := range children {
		if child.Type.Kind == app.KindReply && pending.Contains(child.SendTime) {
			faults, pending.End = append(faults, a.transitFaults[child]...), child.SendTime
		}
	}
	for _, child := range children {
		if child.Type.Kind == app.KindCall && pending.Contains(child.SendTime) {
			faults = append(faults, a.listFaults(child, pending.End)...)
		}
	}
	for index, fault := range a.system.Faults {
		isDead := fault.Kind == truth.HostUnreachable && slices.Contains(fault.Hosts, a.system.Components[call.To].Host)
		if (isDead || slices.Contains(fault.Components, call.To)) && pending.Overlaps(fault.GetInterval(a.origin)) {
			faults = append(faults, index)
		}
	}
	// A message may stay in transit until a fault that starts after the deadline.
	return slices.DeleteFunc(faults, func(index int) bool { return a.system.Faults[index].GetInterval(a.origin).Start >= deadline })
}
