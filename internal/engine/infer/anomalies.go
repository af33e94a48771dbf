package infer

import (
	"slices"

	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The solver assumes that every component is up and follows its rule. Where that is false, a run's own messages need
// not contradict it, but the other traffic of its tile often does. FindRun applies these bounds, since the tile does
// not solve its leaf runs and quiet runs.

// staleScan remembers the result for the latest tile, in which the next run usually lies too.
type staleScan struct {
	firstEvent *wire.Event // identifies the immutable events of the tile
	isStale    bool
}

// hasUnmodeledRequest reports whether the events of a tile hold a call or an event that no rule of its sender sends.
func (s *staleScan) hasUnmodeledRequest(library *program.Library, events []wire.Event) bool {
	if len(events) == 0 {
		return false
	}
	if s.firstEvent != &events[0] {
		s.firstEvent = &events[0]
		s.isStale = false
		for index := 0; index < len(events) && !s.isStale; index++ {
			event := &events[index]
			s.isStale = library.LacksSendingRule(event.From, event.Type) && event.Kind != wire.KindReply
		}
	}
	return s.isStale
}

// boundByStaleModel sets Run.IsModelStale from events, those of the tile in which run starts.
func (a *assembly) boundByStaleModel(run *Run, events []wire.Event) {
	run.IsModelStale = a.staleScan.hasUnmodeledRequest(a.solver.library, events)
	if run.HasUnknownSend = run.IsModelStale; !run.IsModelStale {
		return
	}
	a.boundUnprofiledOrigins(run)
	for index := range run.Steps {
		// A timer can explain any message of its types, also those of steps which the model lacks.
		if event := run.Steps[index].Event; run.Steps[0].Kind == wire.KindTimer && event != nil && event.Outbound {
			run.boundStep(index, unknownConfidence)
		}
	}
}

// boundUnprofiledOrigins bounds the causes of run, which a.replayer has just replayed, that end in a failure without a
// profiled case. Under a stale model, such a failure probably propagates a hidden call that the rule lacks.
func (a *assembly) boundUnprofiledOrigins(run *Run) {
	r := &a.replayer
	for index := range r.steps {
		if r.steps[index].HasFailed() && r.isGuess(r.findOrigin(index)) {
			step := &run.Steps[index]
			step.CauseConfidence = min(step.CauseConfidence, unknownConfidence)
		}
	}
}

// hasRecurringUnexplained returns decisionHeader.lacksStep.
func (p *problem) hasRecurringUnexplained() bool {
	counts := make([]struct{ total, unexplained int }, len(p.window.Host.Streams))
	for _, index := range p.coreRequests {
		if event := &p.window.Events[index]; event.Stream >= 0 && event.IsChecked() {
			counts[event.Stream].total++
			if p.isUnexplained(index) {
				counts[event.Stream].unexplained++
			}
		}
	}
	return slices.ContainsFunc(counts, func(count struct{ total, unexplained int }) bool {
		return count.unexplained >= minRecurringCount && count.unexplained*recurringDivisor >= count.total
	})
}

// listUnavailable returns decisionHeader.unavailable, once p.decisions holds the runs of the tile.
func (p *problem) listUnavailable() []deployment.ComponentIndex {
	unavailable := append([]deployment.ComponentIndex(nil), p.tiles.getCore().Unavailable...)
	for index := range p.decisions.moves {
		if stored := &p.decisions.moves[index]; stored.action == lattice.Abort {
			unavailable = append(unavailable, deployment.ComponentIndex(stored.to))
		}
	}
	slices.Sort(unavailable)
	return slices.Compact(unavailable)
}

// boundStep limits the confidence of the step at index, and so that of the run.
func (r *Run) boundStep(index int, maxConfidence float64) {
	r.Steps[index].Confidence = min(r.Steps[index].Confidence, maxConfidence)
	r.Confidence = min(r.Confidence, maxConfidence)
}

// boundUnprovedSteps bounds the hidden steps from or to an unavailable component on which no sent wire message depends.
// A component that is down leaves the same packets as one that executes them.
func (r *Run) boundUnprovedSteps(unavailable []deployment.ComponentIndex) {
	if len(unavailable) == 0 {
		return
	}
	isProved := make([]bool, len(r.Steps))
	for index := len(r.Steps) - 1; index > 0; index-- {
		step := &r.Steps[index]
		if isProved[index] || step.Event != nil && step.Event.Outbound && !step.Event.IsConnectionFailure() {
			for _, earlier := range append([]int{step.Parent, step.Cause}, step.After...) {
				if earlier != NoStep {
					isProved[earlier] = true
				}
			}
			continue
		}
		if step.Event == nil && (slices.Contains(unavailable, step.From) || slices.Contains(unavailable, step.To)) {
			r.boundStep(index, unknownConfidence)
		}
	}
}
