package infer

import (
	"slices"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// minResumptionPosterior is the probability from which an event of a later tile makes FindRun consult that tile.
const minResumptionPosterior = 1e-3

// Solution is the result of solving one tile. It is immutable. It alone decides to which run each event
// of its tile belongs, so that no event can be in two runs.
type Solution struct {
	events      []wire.Event
	owners      []int32 // by event: 1 + the index into partial runs, or 0
	partialRuns []partialRun
	// continuations lists the partial runs that have a link.
	continuations []int32
	moveCount     int
}

// partialRun is one tile's view of a run. It is authoritative only for the events of that tile.
type partialRun struct {
	moves []move
	// link is an event of the run in another tile, or nil if the run starts in this one.
	link *wire.Event
	// resumptions holds later ranges in which the run may continue.
	resumptions []timeline.Range
	// pathConfidence is the probability of the hidden steps given the events; eventConfidence that of the
	// run's events in this tile.
	pathConfidence, eventConfidence float32
}

// move is the durable form of a lattice.Label.
type move struct {
	program          *program.Program
	instruction      *program.Instruction
	event, reply     *wire.Event
	shared           *wire.Event // the call that a lattice.Join waits for, unless that is hidden
	alternatives     *[]Alternative
	origin           *originEstimate // on a failure or a failed call
	to               deployment.ComponentIndex
	outcome          wire.TypeIndex
	confidence       float32
	edge             int32 // of the lattice, during extraction
	action           lattice.Action
	depth, iteration uint8
}

// Size returns the approximate memory use in bytes, with the events that the solution keeps reachable.
func (s *Solution) Size() int {
	return 2*len(s.events)*int(unsafe.Sizeof(wire.Event{})) + len(s.partialRuns)*int(unsafe.Sizeof(partialRun{})) + s.moveCount*int(unsafe.Sizeof(move{}))
}

// findEventAndRun returns the referenced event and the partial run that holds it. Either may be nil.
func (s *Solution) findEventAndRun(reference wire.Ref) (*wire.Event, *partialRun) {
	index := FindEventIndex(s.events, reference)
	switch {
	case index < 0:
		return nil, nil
	case s.owners[index] == 0:
		return &s.events[index], nil
	}
	return &s.events[index], &s.partialRuns[s.owners[index]-1]
}

func (p *problem) extractSolution(observation *wire.Observation) *Solution {
	solution := &Solution{events: observation.Events, owners: make([]int32, len(observation.Events))}
	var runs []int
	for run, root := range p.roots {
		if !p.isLeaf(&p.window.Events[root.Event], root.Programs[0]) && p.overlapsCore(run) {
			runs = append(runs, run)
		}
	}
	omissionProbabilities := p.estimateOmissionProbabilities(runs)
	solution.partialRuns = make([]partialRun, len(runs))
	for index, run := range runs {
		extracted := &solution.partialRuns[index]
		p.extractPartialRun(run, extracted)
		extracted.eventConfidence *= 1 - omissionProbabilities[run]
		solution.moveCount += len(extracted.moves)
		if extracted.link = p.findLink(run); extracted.link != nil {
			solution.continuations = append(solution.continuations, int32(index))
		}
		for event := range p.iterateEvents(run) {
			if p.isInCore(event) {
				solution.owners[event-p.coreStart] = int32(index + 1)
			}
		}
	}
	return solution
}

func (p *problem) isInCore(event int32) bool {
	return event >= p.coreStart && event < p.coreEnd
}

func (p *problem) overlapsCore(run int) bool {
	for event := range p.iterateEvents(run) {
		if p.isInCore(event) {
			return true
		}
	}
	return false
}

// findLink returns the event through which the part of a run in this tile is attached to its start. That
// is the trigger, if the problem had good evidence for it, and otherwise the latest earlier message.
func (p *problem) findLink(run int) *wire.Event {
	root := &p.window.Events[p.roots[run].Event]
	if !root.Source.Outbound {
		if p.core.Contains(root.Source.Time) {
			return nil
		}
		if root.Partner != assign.None || root.Source.Time >= p.core.Start-contestedMargin {
			return root.Source
		}
	}
	var link *wire.Event
	var linkEnd int32
	for index := range p.iterateEvents(run) {
		event := &p.window.Events[index]
		if end := max(index, event.Partner); event.Source.Time < p.core.Start && event.Source.Kind != wire.KindReply && (link == nil || end > linkEnd) {
			link, linkEnd = event.Source, end
		}
	}
	return link
}

// appendMoves appends the moves of a path of a run.
func (p *problem) appendMoves(moves []move, run int, path []int32) []move {
	for _, edge := range path {
		label := p.labels[run][edge]
		if label == nil {
			continue
		}
		next := move{
			program: label.Program, instruction: label.Instruction, to: label.To, outcome: label.Outcome,
			edge: edge, action: label.Action, depth: label.Depth, iteration: label.Iteration,
		}
		if label.Action == lattice.Join && label.Shared != assign.None {
			next.shared = p.window.Events[label.Shared].Source
		}
		if label.Event == assign.None {
			moves = append(moves, next)
		}
		for index := label.Event; index != assign.None; index = p.window.Events[index].Next {
			event := &p.window.Events[index]
			next.event, next.reply = event.Source, nil
			if event.Partner != assign.None && event.Source.Kind != wire.KindReply {
				next.reply = p.window.Events[event.Partner].Source
			}
			if event.IsFollower || event.Next != assign.None {
				next.to, next.outcome = event.Source.To, p.findBurstOutcome(run, label, event)
			}
			moves = append(moves, next)
		}
	}
	return moves
}

// findBurstOutcome returns how one message of the burst of label ended.
func (p *problem) findBurstOutcome(run int, label *lattice.Label, event *lattice.Event) wire.TypeIndex {
	hasReply := event.Partner != assign.None
	if label.Outcome == program.Timeout && (!hasReply || event.Partner > p.window.Events[p.roots[run].Event].Partner) {
		return program.Timeout // assumed, since the call outlasts the run's reply
	}
	if outcome, _ := p.window.FindOutcome(event, label.Instruction); outcome != nil && (hasReply || label.Outcome != wire.UnknownType) {
		return outcome.Type
	}
	return program.NoMessage
}

// extractPartialRun fills target from the chosen path of a run.
func (p *problem) extractPartialRun(run int, target *partialRun) {
	estimate := p.estimateConfidence(run)
	target.pathConfidence, target.eventConfidence = estimate.path, estimate.computeEventConfidence()
	moves := p.appendMoves(p.moves[:0], run, p.assignment.Lattices[run].Path)
	for index := range moves {
		next := &moves[index]
		if index > 0 && next.edge == moves[index-1].edge {
			next.confidence, next.alternatives = moves[index-1].confidence, moves[index-1].alternatives
			continue
		}
		next.confidence, next.alternatives = estimate.computeStepConfidence(next.edge)
		if label := p.labels[run][next.edge]; label.Latest > p.window.Horizon && label.Instruction.Operation != program.Reply {
			target.resumptions = append(target.resumptions, timeline.Range{Start: p.window.Origin + label.Earliest.Nanoseconds(), End: p.window.Origin + label.Latest.Nanoseconds()})
		}
	}
	estimate.estimateOrigins(moves)
	// A later tile may give the run an event that this tile only considered.
	latest := assign.None
	for index, edge := range p.assignment.Lattices[run].Edges {
		if posteriors := p.assignment.Lattices[run].Posterior; posteriors == nil || posteriors[index] >= minResumptionPosterior {
			latest = max(latest, edge.Event)
		}
	}
	if latest != assign.None && p.window.Events[latest].Source.Time >= p.core.End {
		target.resumptions = append(target.resumptions, timeline.Range{Start: p.core.End, End: p.window.Events[latest].Source.Time})
	}
	target.moves, p.moves = slices.Clone(moves), moves
}
