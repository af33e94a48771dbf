package infer

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
)

// Exchanges weigh only what the lattices hold. Where a search was cut short, a message can look certain merely because
// the path that would take it elsewhere was dropped. Its confidence is bounded if such a competitor exists:
// a run without a path that could send it, or an equal message nearby that is unexplained or in another cut lattice.

// findTruncations sets the fields of p that describe what the search left undone.
func (p *problem) findTruncations() {
	p.hasCut = slices.Contains(p.isCut, true)
	for run := range p.roots {
		if p.deviatesFromRule(run) {
			p.deviatingRuns = append(p.deviatingRuns, run)
		}
	}
	for _, event := range p.window.Requests {
		p.hasUnexplained = p.hasUnexplained || p.isUnexplained(event)
		if p.isUnexplainedFailure(event) {
			p.unexplainedFailures = append(p.unexplainedFailures, event)
		}
	}
}

// boundByTruncation returns the highest confidence of a step that truncated searches justify.
func (e *estimate) boundByTruncation(step *lattice.Label) float32 {
	if step.Action != lattice.Transmit || step.Event == assign.None || step.Instruction.Operation == program.Reply {
		return 1
	}
	event := &e.window.Events[step.Event]
	if event.Stream < 0 {
		return 1
	}
	for _, competitor := range e.deviatingRuns {
		hasEdge := slices.ContainsFunc(e.assignment.Lattices[competitor].Edges, func(edge assign.Edge) bool {
			return edge.Event == step.Event
		})
		if competitor != e.run && hasEdge {
			return truncatedCompetitorConfidence
		}
	}
	if !e.hasCut && !e.hasUnexplained {
		return 1
	}
	for equalMessage := range e.window.IterateEqualMessages(step, !e.hasTriggerVariable()) {
		owner := e.assignment.Events[equalMessage].Owner
		if e.isUnexplained(equalMessage) ||
			owner != assign.None && owner != int32(e.run) && (e.isCut[e.run] || e.isCut[owner]) && !e.isPinnedByVariable(step) {
			return truncatedCompetitorConfidence
		}
	}
	return e.boundBySwaps(step)
}

// boundByAnchors lowers the confidence of each call or event among moves, which are those of a cut lattice, to that of
// the message from which its delay counts. If that message belongs to another run, so does everything that only its
// time attaches, and the other run's lattice may lack that path.
func (e *estimate) boundByAnchors(moves []move) {
	events := e.window.Events
	for index := range moves {
		next := &moves[index]
		step := e.labels[e.run][next.edge]
		if !isRequest(next) || step.Action != lattice.Transmit || step.Timing.Chain() == nil || e.isPinnedByVariable(step) {
			continue
		}
		anchor := events[step.Event].Time - step.Timing.Delay()
		for _, earlier := range moves[:index] {
			if !isRequest(&earlier) || earlier.action != lattice.Transmit {
				continue
			}
			if sent := &events[earlier.index]; sent.Time == anchor || sent.Partner != assign.None && events[sent.Partner].Time == anchor {
				next.confidence = min(next.confidence, earlier.confidence)
			}
		}
	}
}

// isPinnedByVariable reports whether a step of a run's outermost activation carries one of its variables, so that
// a dropped path seldom could exchange it.
func (e *estimate) isPinnedByVariable(step *lattice.Label) bool {
	return step.Depth <= 1 && slices.ContainsFunc(step.Instruction.Bindings, hasVariable) && e.hasTriggerVariable()
}

// hasTriggerVariable reports whether the run's first message assigns a variable. Otherwise variables relate its sent messages
// to each other, but not to their trigger.
func (e *estimate) hasTriggerVariable() bool {
	root := &e.roots[e.run]
	return e.window.Events[root.Event].IsOutbound || slices.ContainsFunc(root.Programs[0].Bindings, hasVariable)
}

func hasVariable(binding program.Binding) bool { return binding.Slot != program.NoSlot }
