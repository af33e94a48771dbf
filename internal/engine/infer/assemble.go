package infer

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// FindRun returns the run that holds event. Every event of a run yields an equal run.
func (s *Solver) FindRun(host deployment.HostIndex, event *wire.Event, solutions Solutions) (*Run, error) {
	whole := s.assemblies.Get().(*assembly)
	whole.host, whole.solutions = host, solutions
	defer func() {
		whole.solutions, whole.start = nil, nil
		s.assemblies.Put(whole)
	}()
	if run, err := whole.findLeafRun(event); run != nil || err != nil {
		return run, err
	}
	request, source, start, err := findStart(event, solutions)
	if err != nil {
		return nil, err
	}
	run, writerSource, err := whole.findWriterRun(event, request)
	switch {
	case run != nil || err != nil:
		source, start = writerSource, whole.start
	case start != nil:
		if run, err = whole.assembleRun(source, start); err == nil {
			err = whole.resolveWrites(run)
		}
	default:
		run, err = whole.findQuietRun(source.host, request)
	}
	if err != nil {
		return nil, err
	}
	if run != nil {
		run.linkAbandonedCalls(s.library.Model.Protocol)
		whole.boundByStaleModel(run, source.events)
		run.IsModelStale = run.IsModelStale || source.lacksStep
		run.boundUnprovedSteps(source.unavailable)
		if start != nil && start.unmodeledCall > 0 {
			err = whole.addUnmodeledCall(run, &source.events[start.unmodeledCall-1])
		}
		if err == nil {
			err = whole.addUnsentReply(run)
		}
		if run.containsEvent(event) || err != nil {
			return run, err
		}
	}
	if run != nil && run.containsEvent(request) {
		request = event // a second reply to one call
	}
	run = &Run{Confidence: unknownConfidence, IsSearchTruncated: source.isTruncated, CauseRange: findCauseRange(source.host, request)}
	run.addUnmodeled(request, NoStep)
	if request.Kind == wire.KindCall {
		reply, err := solutions.FindReply(request)
		if err != nil {
			return nil, err
		}
		run.addUnmodeled(reply, 0)
	}
	if !run.containsEvent(event) {
		run.Steps = nil
		run.addUnmodeled(event, NoStep)
	}
	run.linkUnmodeledFailures()
	return run, nil
}

// findStart returns event, or its call if it is a reply, and the partial run from which its run starts with the
// decisions that hold it. start is nil if no run has the event.
func findStart(event *wire.Event, solutions Solutions) (request *wire.Event, source *decisions, start *storedRun, err error) {
	reference := event.Ref()
	if event.Call != nil {
		reference = *event.Call
	}
	solution, err := solutions.ReadSolution(timeline.TileAt(reference.Time))
	if err != nil {
		return nil, nil, nil, err
	}
	index := FindEventIndex(solution.events, reference)
	if source, err = solution.getDecisionsFor(index); err != nil {
		return nil, nil, nil, err
	}
	if index < 0 {
		return event, source, nil, nil
	}
	request = &source.events[index]
	for range maxRunTiles {
		if index >= len(source.owners) || source.owners[index] == 0 {
			break
		}
		owner := &source.runs[source.owners[index]-1]
		if owner.link == noEvent {
			return request, source, owner, nil
		}
		index = int(owner.link.index)
		if source, err = readDecisions(solutions, source.tile+timeline.Tile(owner.link.offset)); err != nil {
			return nil, nil, nil, err
		}
	}
	return request, source, nil, nil
}

func readDecisions(solutions Solutions, tile timeline.Tile) (*decisions, error) {
	solution, err := solutions.ReadSolution(tile)
	if err != nil {
		return nil, err
	}
	return solution.getDecisions()
}

// assembly collects what each tile says about one run. Its slices are reused for the next one.
type assembly struct {
	solver    *Solver
	host      deployment.HostIndex
	solutions Solutions
	start     *storedRun // the partial run with which the run starts
	parts     []part
	tiles     []timeline.Tile // that the run may reach, sorted
	visited   []timeline.Tile
	// longWaits holds the ranges in which it may continue after a reply or a timeout; see extendLongWaits.
	longWaits []timeline.Range
	// lateAborts holds the result of listLateAborts.
	lateAborts []wire.Block
	// members holds the trigger and the outbound calls and events, each from the partial run of its own tile.
	members   []move
	moves     []move // of the whole run
	loaded    []move // storage of the moves of parts
	replayer  replayer
	staleScan staleScan
}

func (a *assembly) assembleRun(source *decisions, start *storedRun) (*Run, error) {
	a.start, a.parts = start, a.parts[:0]
	a.tiles = a.tiles[:0]
	a.longWaits = a.longWaits[:0]
	a.members = a.members[:0]
	a.loaded = a.loaded[:0]
	if err := a.addPart(source, start, nil); err != nil {
		return nil, err
	}
	a.visited = append(a.visited[:0], source.tile)
	if err := a.visitTiles(); err != nil {
		return nil, err
	}
	for {
		run, err := a.buildRun()
		if err != nil {
			return nil, err
		}
		memberCount := len(a.members)
		if err := a.followWait(a.findUnexplainedWait(run)); err != nil || len(a.members) == memberCount {
			return run, err
		}
	}
}

// visitTiles adds the continuations in each of a.tiles that it has not visited yet.
func (a *assembly) visitTiles() error {
	for len(a.visited) < maxRunTiles {
		next := slices.IndexFunc(a.tiles, func(tile timeline.Tile) bool { return !slices.Contains(a.visited, tile) })
		if next < 0 && a.extendLongWaits() {
			continue
		} else if next < 0 {
			break
		}
		a.visited = append(a.visited, a.tiles[next])
		if err := a.addContinuations(a.tiles[next]); err != nil {
			return err
		}
	}
	return nil
}

// addContinuations adds the partial runs of a tile whose link is a member.
func (a *assembly) addContinuations(tile timeline.Tile) error {
	source, err := readDecisions(a.solutions, tile)
	if err != nil {
		return err
	}
	for index := range source.runs {
		run := &source.runs[index]
		if run.link == noEvent {
			continue
		}
		link := slices.IndexFunc(a.members, func(member move) bool {
			return member.index == run.link.index && timeline.TileAt(member.event.Time) == tile+timeline.Tile(run.link.offset)
		})
		if link >= 0 {
			if err := a.addPart(source, run, &a.members[link]); err != nil {
				return err
			}
		}
	}
	return nil
}

func isRequest(m *move) bool { return m.event != nil && m.event.Kind != wire.KindReply }

// lacksMessage reports whether the rule continues at m with a message that the path does not have.
func lacksMessage(m move) bool { return m.action == lattice.Suspend || m.action == lattice.Omit }

func isSameEvent(a, b *wire.Event) bool {
	return a == b || a != nil && b != nil && a.Time == b.Time && a.ID == b.ID
}

func (a *assembly) findMember(event *wire.Event) *move {
	for index := range a.members {
		if isSameEvent(a.members[index].event, event) {
			return &a.members[index]
		}
	}
	return nil
}

func (a *assembly) addTiles(start, end int64) {
	for tile := timeline.TileAt(start); tile <= timeline.TileAt(end); tile++ {
		if position, found := slices.BinarySearch(a.tiles, tile); !found {
			a.tiles = slices.Insert(a.tiles, position, tile)
		}
	}
}

// addPart adds a partial run, which is attached to the member link unless that is nil.
func (a *assembly) addPart(source *decisions, stored *storedRun, link *move) error {
	next, err := a.loadPart(source, stored)
	if err != nil {
		return err
	}
	a.parts = append(a.parts, next)
	last := source.tile
	for _, later := range source.resumptions[stored.resumptions.start:stored.resumptions.end] {
		a.addTiles((source.tile + timeline.Tile(later.first)).Range().Start, (source.tile + timeline.Tile(later.last)).Range().Start)
		last = max(last, source.tile+timeline.Tile(later.last))
	}
	if err := a.addBacklogTiles(&next, last, stored.mayHaveUnsent); err != nil {
		return err
	}
	// The partial run's confidences assume that the run has its link, and the earlier events that it chose.
	maxConfidence := float32(1)
	if link != nil && link.event.Outbound {
		maxConfidence = link.confidence
	}
	for _, member := range next.moves {
		if !isRequest(&member) {
			continue
		}
		a.addTiles(member.event.Time, member.event.Time)
		if tile := timeline.TileAt(member.event.Time); tile != next.tile {
			if tile < next.tile && a.findMember(member.event) == nil {
				maxConfidence = min(maxConfidence, approximateConfidence)
			}
			// A later message may only have lacked its own run as a competitor. Then this run still waits.
			if start := next.moves[0].event; tile > next.tile && member.event.Outbound && start != nil &&
				isMismatchedSend(member.instruction, member.event, start) {
				a.addLongWait(source.host, start, start.Time)
			}
			continue
		}
		member.confidence = min(member.confidence, maxConfidence)
		if member.event.BodyDelay > wire.MaxBodyDelay {
			bodyEnd := member.event.GetLatestReadTime()
			a.addTiles(member.event.Time, bodyEnd+contestedMargin)
		}
		// The partial run has weighed what can follow a reply that it knows.
		isWeighed := member.reply != nil && !member.reply.Failure && next.moves[len(next.moves)-1].action != lattice.Deviate
		if (member.reply == nil || member.reply.Origin == wire.Lost) && member.event.Kind == wire.KindCall {
			if member.reply, err = a.solutions.FindReply(member.event); err != nil {
				return err
			}
			a.addTimeoutTiles(source.host, &member)
			isWeighed = false
		} else if member.reply != nil && member.reply.MayBeUndelivered() {
			a.addTimeoutTiles(source.host, &member)
		}
		if member.reply != nil && !isWeighed && source.host.CanSendNear(member.reply) {
			a.addTiles(member.reply.Time, member.reply.Time)
			a.addLongWait(source.host, member.reply, member.reply.Time)
		}
		a.members = append(a.members, member)
	}
	return nil
}

// addLongWait records the program.Host.FindLongestWait of event, which begins at start, unless the tile of start sees its end.
func (a *assembly) addLongWait(host *program.Host, event *wire.Event, start int64) {
	if wait := host.FindLongestWait(event).Nanoseconds(); wait > contestedMargin {
		a.longWaits = append(a.longWaits, timeline.Range{Start: start, End: start + wait})
	}
}

// extendLongWaits adds the next tile of each long wait after whose start the run has sent nothing yet, and reports whether there
// is one. So a run that has continued depends on no later time.
func (a *assembly) extendLongWaits() bool {
	tileCount := len(a.tiles)
	for _, wait := range a.longWaits {
		for _, member := range a.members {
			for _, sent := range [...]*wire.Event{member.event, member.reply} {
				if sent != nil && sent.Outbound && sent.Time >= wait.Start {
					wait.End = min(wait.End, sent.Time)
				}
			}
		}
		for tile := timeline.TileAt(wait.Start); tile <= timeline.TileAt(wait.End); tile++ {
			if _, found := slices.BinarySearch(a.tiles, tile); !found {
				a.addTiles(tile.Range().Start, tile.Range().Start)
				break
			}
		}
	}
	return len(a.tiles) > tileCount
}

func (a *assembly) addTimeoutTiles(host *program.Host, call *move) {
	if call.instruction == nil || call.instruction.Timeout == 0 {
		return
	}
	if expiry := call.event.Time + call.instruction.Timeout.Nanoseconds(); call.reply == nil || call.reply.Time > expiry || call.reply.MayBeUndelivered() {
		a.addTiles(expiry, expiry+contestedMargin)
		a.addLongWait(host, call.event, expiry)
	}
}

func (a *assembly) buildRun() (*Run, error) {
	whole, err := a.reconcileParts()
	if err != nil {
		return nil, err
	}
	confidence := whole.pathConfidence
	for _, next := range a.parts {
		confidence *= next.eventConfidence
	}
	a.moves = append(a.moves[:0], whole.moves...)
	moves := a.moves
	if trigger := a.members[0]; !trigger.event.Outbound && trigger.event.Kind == wire.KindCall && trigger.reply == nil {
		// The component may have died, so nothing supports the hidden steps after its last message.
		for len(moves) > 1 && moves[len(moves)-1].event == nil && !moves[len(moves)-1].isUnsent() {
			moves = moves[:len(moves)-1]
		}
		confidence = min(confidence, unknownConfidence)
	}
	if slices.ContainsFunc(moves, lacksMessage) {
		confidence = min(confidence, unknownConfidence)
	}
	for index := range moves {
		if next := &moves[index]; isRequest(next) {
			member := a.findMember(next.event)
			if next.outcome == program.Timeout && !isSameEvent(member.reply, next.reply) && !mayHaveTimedOut(next, member.reply) {
				next.outcome = member.reply.Type // the tile of this path had not read the reply
			}
			next.reply = member.reply
			next.confidence = member.confidence
			next.alternatives = member.alternatives
			confidence = min(confidence, member.confidence)
		}
	}
	if slices.ContainsFunc(moves, func(next move) bool { return next.outcome == program.Aborted && next.isUnsent() }) {
		if a.replayer.blocks, err = a.listMemberBlocks(); err != nil {
			return nil, err
		}
	}
	run := &Run{Steps: a.replayer.replayMoves(moves)}
	for _, member := range a.members {
		if !run.containsEvent(member.event) {
			parent := run.findActivation(&member)
			if parent == NoStep && len(run.Steps) > 0 {
				continue // FindRun makes it a run of its own
			}
			run.addUnmodeled(member.event, parent)
		}
		if member.reply != nil && !run.containsEvent(member.reply) {
			run.addUnmodeled(member.reply, run.findStep(member.event))
		}
	}
	isTruncated := slices.ContainsFunc(a.parts, func(next part) bool { return next.isTruncated })
	if slices.ContainsFunc(run.Steps, func(step Step) bool { return step.Rule == UnmodeledRule }) {
		confidence = min(confidence, unknownConfidence)
		run.IsSearchTruncated = isTruncated
	}
	run.Confidence = float64(confidence)
	run.linkUnmodeledFailures()
	err = a.setOriginConfidences(run, moves)
	a.replayer.boundByLackedCalls(run, isTruncated)
	return run, err
}

// findActivation returns the step that most probably started the activation which sent member: the trigger, or else the
// latest hidden message to its sender. It returns NoStep if that received nothing in r.
func (r *Run) findActivation(member *move) int {
	sender := member.event.From
	if sender == deployment.UnknownComponent && member.program != nil {
		sender = member.program.Component
	}
	activation := NoStep
	for index := range r.Steps {
		step := &r.Steps[index]
		if step.To != sender || step.Kind == wire.KindReply || step.Event != nil && step.Event.Outbound {
			continue
		}
		if index == 0 {
			return 0
		}
		if step.ReceiveTime <= member.event.EffectiveTime && (activation == NoStep || step.ReceiveTime >= r.Steps[activation].ReceiveTime) {
			activation = index
		}
	}
	return activation
}

func (r *Run) findStep(event *wire.Event) int {
	for index := range r.Steps {
		if isSameEvent(r.Steps[index].Event, event) {
			return index
		}
	}
	return NoStep
}

func (r *Run) containsEvent(event *wire.Event) bool { return r.findStep(event) != NoStep }

// addUnmodeled appends a step that no rule explains, unless event is nil. A reply's parent is certain.
func (r *Run) addUnmodeled(event *wire.Event, parent int) {
	if event == nil {
		return
	}
	step := newWireStep(event, parent, UnmodeledRule)
	if parent != NoStep {
		step.After = []int{parent}
		r.Steps[parent].Aborted = r.Steps[parent].Aborted || event.IsConnectionFailure()
	}
	if event.Outbound && event.Kind != wire.KindReply || parent == NoStep && event.Kind == wire.KindReply {
		step.Confidence = unknownConfidence
	}
	r.Steps = append(r.Steps, step)
}
