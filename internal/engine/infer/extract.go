package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// minResumptionPosterior is the probability from which an event of a later tile makes FindRun consult that tile.
const minResumptionPosterior = 1e-3

// partialRun is one tile's view of a run. It is authoritative only for the events of that tile.
type partialRun struct {
	moves []move
	// pathConfidence is the probability of the hidden steps given the events; eventConfidence that of the
	// run's events in this tile.
	pathConfidence, eventConfidence float32
}

// move is an edge of the chosen path of a run, or one message of a burst on it.
type move struct {
	program      *program.Program
	instruction  *program.Instruction
	event, reply *wire.Event
	shared       *wire.Event // the call that a lattice.Join waits for, unless that is hidden
	alternatives []alternative
	origin       *originEstimate // on a failure or a failed call
	to           deployment.ComponentIndex
	outcome      wire.TypeIndex
	confidence   float32
	// index is that of event or shared: in the window while a tile is solved, and afterwards in its own tile.
	index            int32
	edge             int32 // of the lattice, while a tile is solved
	action           lattice.Action
	depth, iteration uint8
	failsByValue     bool // as lattice.Label.FailsByValue
}

// getType returns the type of the message of m, which must have an instruction.
func (m *move) getType() wire.TypeIndex {
	if m.instruction.Operation == program.Reply && m.outcome >= 0 {
		return m.outcome
	}
	return m.instruction.Type
}

// alternative is an Alternative. Its rule is that of instruction, or else of program, or else UnmodeledRule.
type alternative struct {
	trigger     *wire.Event
	program     *program.Program
	instruction *program.Instruction
	index       int32 // of trigger, as move.index
	probability float32
}

// extractDecisions fills p.decisions from the solved problem.
func (p *problem) extractDecisions(tile timeline.Tile, events []wire.Event) {
	d := &p.decisions
	d.reset(p.window.Host, tile, events)
	d.partners = p.tiles.getCore().Partners
	runs := p.extractedRuns[:0]
	for run := range p.roots {
		if p.overlapsCore(run) {
			runs = append(runs, run)
		}
	}
	p.extractedRuns = runs
	slices.SortStableFunc(runs, func(a, b int) int { return cmp.Compare(p.roots[a].Event, p.roots[b].Event) })
	p.findTruncations()
	d.isTruncated = (p.hasUnexplained || len(p.deviatingRuns) > 0) && p.hasCut
	d.lacksStep = p.hasUnexplained && p.hasRecurringUnexplained()
	omissionProbabilities := p.estimateOmissionProbabilities(runs)
	unmodeledCalls := p.findUnmodeledCalls(runs)
	for _, run := range runs {
		if omissionProbabilities[run] == 0 && p.isDecidedEarlier(run) {
			continue
		}
		if p.solver.library.HasSharing {
			p.weighHiddenJoins(run)
		}
		p.yieldCore()
		extracted := p.extractPartialRun(run)
		if len(extracted.moves) == 0 || extracted.moves[0].action != lattice.Start {
			continue // no path through its own events is better than leaving all of them unexplained
		}
		extracted.eventConfidence *= 1 - omissionProbabilities[run]
		p.storeRun(run, &extracted)
		if call, isFound := unmodeledCalls[run]; isFound {
			d.runs[len(d.runs)-1].unmodeledCall = call + 1
		}
	}
	d.unavailable = p.listUnavailable()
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

// isDecidedEarlier reports whether a run has only replies in the core, is certain, and lies within the view of the
// tile in which it starts. This tile then has nothing to add.
func (p *problem) isDecidedEarlier(run int) bool {
	if p.roots[run].Event >= p.coreStart || len(p.assignment.Lattices[run].Alternatives) > 0 {
		return false
	}
	if start, _ := p.window.LocateEvent(p.roots[run].Event); start < p.core.Start-timeline.TileLength {
		return false
	}
	for index := range p.iterateEvents(run) {
		if index >= p.coreEnd || index >= p.coreStart && p.window.Events[index].Kind != wire.KindReply {
			return false
		}
	}
	return true
}

// findLink returns the event through which the part of a run in this tile is attached to its start. That
// is the trigger, if the problem had good evidence for it, and otherwise the latest earlier message.
// It returns assign.None if the run starts in this tile.
func (p *problem) findLink(run int) int32 {
	root := &p.window.Events[p.roots[run].Event]
	if !root.IsOutbound {
		if p.isInCore(p.roots[run].Event) {
			return assign.None
		}
		if root.Partner != assign.None || root.Source.Time >= p.core.Start-contestedMargin {
			return p.roots[run].Event
		}
	}
	link, linkEnd := assign.None, assign.None
	for index := range p.iterateEvents(run) {
		event := &p.window.Events[index]
		if end := max(index, event.Partner); index < p.coreStart && event.Kind != wire.KindReply && end > linkEnd {
			link, linkEnd = index, end
		}
	}
	return link
}

// appendMoves appends the moves of a path of a run.
func (p *problem) appendMoves(moves []move, run int, path []int32) []move {
	labels := p.labels[run]
	for _, edge := range path {
		label := labels[edge]
		if label == nil || label.Action == lattice.Stall {
			continue
		}
		for index := label.Event; ; {
			moves = append(moves, move{})
			next := &moves[len(moves)-1]
			next.program = label.Program
			next.instruction = label.Instruction
			next.to = label.To
			next.outcome = label.Outcome
			next.edge = edge
			next.failsByValue = label.FailsByValue
			next.action = label.Action
			next.depth = label.Depth
			next.iteration = label.Iteration
			if label.Action == lattice.Join && label.Shared != assign.None {
				next.shared, next.index = p.window.Events[label.Shared].Source, label.Shared
			}
			if index == assign.None {
				break
			}
			event := &p.window.Events[index]
			next.event, next.index = event.Source, index
			if event.Partner != assign.None && event.Kind != wire.KindReply {
				next.reply = p.window.Events[event.Partner].Source
			}
			if event.IsFollower || event.Next != assign.None {
				next.to = event.To
				next.outcome = p.findBurstOutcome(run, label, event)
			}
			index = event.Next
			if index == assign.None {
				break
			}
		}
	}
	return moves
}

// findBurstOutcome returns how one message of the burst of label ended.
func (p *problem) findBurstOutcome(run int, label *lattice.Label, event *lattice.Event) wire.TypeIndex {
	if label.Outcome != program.Timeout && p.window.Events[label.Event].HasUniformOutcome() {
		return p.window.Events[event.Partner].Type
	}
	hasReply, runReply := event.Partner != assign.None, p.window.Events[p.roots[run].Event].Partner
	if label.Outcome == program.Timeout &&
		(!hasReply || p.window.MayLackReply(event) || p.window.Events[event.Partner].Time > label.Latest || runReply != assign.None && event.Partner > runReply) {
		return program.Timeout // the reply was not delivered, or the call outlasts the run's reply
	}
	outcome := p.window.FindOutcome(event, label.Instruction, label.Latest)
	if outcome != nil && (hasReply || label.Outcome != wire.UnknownType) {
		return outcome.Type
	}
	return program.NoMessage
}

// extractPartialRun returns the chosen path of a run. Its moves are valid until the next call.
func (p *problem) extractPartialRun(run int) partialRun {
	estimate := p.estimateConfidence(run)
	p.moves = p.appendMoves(p.moves[:0], run, p.assignment.Lattices[run].Path)
	hasFailure := false
	for index := range p.moves {
		hasFailure = hasFailure || p.mayHaveFailed(&p.moves[index])
		if next := &p.moves[index]; index > 0 && next.edge == p.moves[index-1].edge {
			next.confidence, next.alternatives = p.moves[index-1].confidence, p.moves[index-1].alternatives
		} else {
			next.confidence, next.alternatives = estimate.computeStepConfidence(next.edge)
		}
	}
	if p.isCut[run] {
		estimate.boundByAnchors(p.moves)
		estimate.boundByUndecidedFanouts(p.moves)
	}
	estimate.boundByRemoteInstances(p.moves)
	if hasFailure {
		estimate.estimateOrigins(p.moves)
	}
	return partialRun{p.moves, estimate.path, estimate.computeEventConfidence()}
}

// mayHaveFailed reports whether a move is a failure or ends in one.
func (p *problem) mayHaveFailed(m *move) bool {
	return m.action == lattice.Expire || m.action == lattice.Abort || m.failsByValue ||
		m.instruction != nil && (m.instruction.Failure || p.isFailedOutcome(m.outcome)) ||
		m.event != nil && p.isOrGetsFailure(&p.window.Events[m.index])
}

// isOrGetsFailure reports whether event is a failure, or a call with a failure reply.
func (p *problem) isOrGetsFailure(event *lattice.Event) bool {
	return event.IsFailure || event.Partner != assign.None && event.Kind != wire.KindReply && p.window.Events[event.Partner].IsFailure
}

// appendResumptions appends the later ranges in which a run may continue.
func (p *problem) appendResumptions(ranges []tileRange, run int) []tileRange {
	tile := timeline.TileAt(p.core.Start)
	chosen, first := &p.assignment.Lattices[run], len(ranges)
	addRange := func(start, end int64) {
		next := tileRange{int32(timeline.TileAt(start) - tile), int32(timeline.TileAt(end) - tile)}
		if next = (tileRange{max(next.first, -maxTileOffset), min(next.last, maxTileOffset)}); !slices.Contains(ranges[first:], next) {
			ranges = append(ranges, next)
		}
	}
	// Only a later tile can show an optional write to a blocked flow, so each probable path counts then.
	edges := chosen.Path
	if p.mayHaveUnsent(run) {
		edges = p.listProbableEdges(run)
	}
	for _, edge := range edges {
		label := p.labels[run][edge]
		if label != nil && label.Action == lattice.Suspend && label.Latest > p.window.Horizon &&
			label.Instruction.Operation != program.Reply {
			addRange(p.window.Origin+label.Earliest.Nanoseconds(), p.window.Origin+label.Latest.Nanoseconds())
		}
	}
	// A later tile may give the run an event that this tile only considered.
	latest := assign.None
	for index, edge := range chosen.Edges {
		if chosen.Posterior == nil || chosen.Posterior[index] >= minResumptionPosterior {
			latest = max(latest, edge.Event)
		}
	}
	if latest >= p.coreEnd {
		addRange(p.core.End, p.window.Events[latest].Source.Time)
	}
	return ranges
}

// locateEvent returns the position of an event of the window, which may be assign.None.
func (p *problem) locateEvent(index int32) eventPosition {
	if index == assign.None {
		return noEvent
	}
	if p.isInCore(index) {
		return eventPosition{0, index - p.coreStart}
	}
	time, tileIndex := p.window.LocateEvent(index)
	return eventPosition{int32(timeline.TileAt(time) - p.decisions.tile), tileIndex}
}

// storeRun appends a run to p.decisions.
func (p *problem) storeRun(run int, source *partialRun) {
	d := &p.decisions
	stored := storedRun{
		moves: span{start: int32(len(d.moves))}, resumptions: span{start: int32(len(d.resumptions))}, link: p.locateEvent(p.findLink(run)),
		pathConfidence: roundConfidence(source.pathConfidence), eventConfidence: roundConfidence(source.eventConfidence),
		mayHaveUnsent: p.mayHaveUnsent(run),
	}
	d.moves = append(d.moves, make([]storedMove, len(source.moves))...)
	for index := range source.moves {
		p.storeMove(&source.moves[index], &d.moves[int(stored.moves.start)+index])
	}
	d.resumptions = p.appendResumptions(d.resumptions, run)
	stored.moves.end, stored.resumptions.end = int32(len(d.moves)), int32(len(d.resumptions))
	if stored.resumptions.start == stored.resumptions.end {
		stored.resumptions = span{}
	}
	d.runs = append(d.runs, stored)
}

// storeMove fills stored, which must be zero.
func (p *problem) storeMove(source *move, stored *storedMove) {
	stored.rule = makeRule(source.program, source.instruction)
	stored.to = int32(source.to)
	stored.outcome = int32(source.outcome)
	stored.action = source.action
	stored.failsByValue = source.failsByValue
	stored.depth = source.depth
	stored.iteration = source.iteration
	stored.event = noEvent
	stored.confidence = roundConfidence(source.confidence)
	if source.event != nil || source.shared != nil {
		event := &p.window.Events[source.index]
		stored.hasEvent = true
		if event.Kind != wire.KindReply {
			stored.event = p.locateEvent(source.index)
		}
		if source.to == event.To {
			stored.to = sameAsEvent
		}
	}
	if source.reply != nil {
		stored.reply = capturedReply
		if reply := &p.window.Events[p.window.Events[source.index].Partner]; reply.Origin == wire.Lost {
			stored.reply = lostReply
		} else if source.outcome == reply.Type {
			stored.outcome = sameAsEvent
		}
	}
	if len(source.alternatives) > 0 || source.origin != nil {
		p.decisions.notes = append(p.decisions.notes, p.storeNote(source))
		stored.note = int32(len(p.decisions.notes))
	}
}

func (p *problem) storeNote(source *move) (note moveNote) {
	for _, other := range source.alternatives {
		note.alternatives[note.alternativeCount] = storedAlternative{
			makeRule(other.program, other.instruction),
			p.locateEvent(other.index),
			roundConfidence(1 - other.probability),
		}
		note.alternativeCount++
	}
	if source.origin == nil {
		return note
	}
	note.hasOrigin = true
	note.originConfidence = roundConfidence(source.origin.confidence)
	for _, other := range source.origin.alternativeOrigins {
		stored := storedOrigin{
			rule:       makeRule(other.program, other.instruction),
			event:      noEvent,
			to:         int32(other.to),
			outcome:    int32(other.outcome),
			isReply:    other.isReply,
			complement: roundConfidence(1 - other.confidence),
		}
		if other.event != nil && other.event.Kind == wire.KindReply {
			stored.event = ownReply
		} else if other.event != nil {
			stored.event = p.locateEvent(other.index)
		}
		note.alternativeOrigins[note.alternativeOriginCount] = stored
		note.alternativeOriginCount++
	}
	return note
}
