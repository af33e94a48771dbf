package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// reconcileParts returns a partial run whose wire messages are members. Nearly always one tile has seen exactly these.
func (a *assembly) reconcileParts() (partialRun, error) {
	var complete partialRun
	if index := slices.IndexFunc(a.parts, a.isComplete); index >= 0 {
		complete = a.parts[index].partialRun
	}
	var err error
	if a.lateAborts, err = a.listLateAborts(complete.moves); err != nil || complete.moves != nil && len(a.lateAborts) == 0 {
		return complete, err
	}
	hostTiles, err := a.readTilesAfterReplies()
	if err != nil {
		return partialRun{}, err
	}
	firstTiles, err := a.readTilesOfFailedRun()
	if err != nil {
		return partialRun{}, err
	}
	blocks, err := a.listMemberBlocks()
	if err != nil {
		return partialRun{}, err
	}
	host := a.mergeDisturbances()
	parsed := a.solver.parseAgain(host, a.members, hostContext{tiles: hostTiles, callTiles: slices.Concat(hostTiles, firstTiles), blocks: blocks}, host.Programs[a.parts[0].moves[0].program.Index], waitBeams, delay.Congested)
	if a.countMembers(&parsed) == len(a.members) && parsed.moves[len(parsed.moves)-1].action != lattice.Deviate {
		return parsed, nil
	}
	if complete.moves != nil {
		complete.pathConfidence = min(complete.pathConfidence, unknownConfidence)
		return complete, nil
	}
	return a.spliceParts(), nil
}

// mergeDisturbances returns the host of the first part, with the stalls and timeouts that any part has found.
func (a *assembly) mergeDisturbances() *program.Host {
	variant := a.parts[0].host.Variant
	for _, next := range a.parts[1:] {
		variant.Disturbance = variant.Merge(&next.host.Variant.Disturbance)
	}
	return a.solver.library.LinkVariant(a.host, variant)
}

// readTilesAfterReplies returns the events that follow each timely reply of a call whose timeout the run outlasts.
func (a *assembly) readTilesAfterReplies() (tiles [][]wire.Event, err error) {
	var end int64
	for _, member := range a.members {
		if end = max(end, member.event.Time); member.reply != nil {
			end = max(end, member.reply.Time)
		}
	}
	for _, member := range a.members {
		if member.reply == nil || member.instruction == nil {
			continue
		}
		expiry := member.event.Time + member.instruction.Timeout.Nanoseconds()
		if expiry <= member.reply.Time || expiry > end {
			continue
		}
		first := timeline.TileAt(member.reply.Time)
		for tile := first; tile <= min(first+1, timeline.TileAt(expiry)); tile++ {
			solution, err := a.solutions.ReadSolution(tile)
			if err != nil {
				return nil, err
			}
			tiles = append(tiles, solution.events)
		}
	}
	return tiles, nil
}

// readTilesOfFailedRun returns the events of the first and the last tiles of a run whose reply is a failure. They show which of its
// callees other runs have reached.
func (a *assembly) readTilesOfFailedRun() (tiles [][]wire.Event, err error) {
	start := &a.members[0]
	if start.event == nil || start.event.Outbound || start.reply == nil || !start.reply.Failure {
		return nil, nil
	}
	first, last := timeline.TileAt(start.event.Time), timeline.TileAt(start.reply.Time)
	for _, tile := range slices.Compact([]timeline.Tile{first, min(first+1, last), last}) {
		observation, err := a.solutions.ReadObservation(tile, true)
		if err != nil {
			return nil, err
		}
		tiles = append(tiles, observation.Events)
	}
	return tiles, nil
}

func (a *assembly) countMembers(candidate *partialRun) (count int) {
	for index := range candidate.moves {
		if next := &candidate.moves[index]; isRequest(next) && a.findMember(next.event) != nil {
			count++
		}
	}
	return count
}

// spliceParts combines tiles whose views form no legal run. It takes the hidden steps of the last view, drops
// the messages that belong to other runs, and adds each other member to the activation that can send it.
func (a *assembly) spliceParts() partialRun {
	moves := slices.Clone(a.parts[len(a.parts)-1].moves)
	moves[0] = a.parts[0].moves[0]
	if !moves[0].program.IsSameAs(a.parts[len(a.parts)-1].moves[0].program) {
		moves = slices.Clone(a.parts[0].moves)
	}
	isForeign := func(m move) bool {
		if m.event != nil && m.event.Call != nil {
			return a.members[0].reply == nil || !isSameEvent(m.event, a.members[0].reply)
		}
		return m.event != nil && a.findMember(m.event) == nil
	}
	for _, member := range a.members {
		if slices.ContainsFunc(moves, func(m move) bool { return isSameEvent(m.event, member.event) }) {
			continue
		}
		isSibling := func(m move) bool {
			return m.action == lattice.Transmit && m.program.IsSameAs(member.program) && m.depth == member.depth
		}
		index := slices.IndexFunc(moves, func(m move) bool {
			return isSibling(m) && m.instruction.Index == member.instruction.Index && isForeign(m)
		})
		if index >= 0 {
			moves[index] = member
		} else if index := slices.IndexFunc(moves, isSibling); index >= 0 {
			moves = slices.Insert(moves, findProgramPosition(moves, index, &member), member)
		}
	}
	moves = slices.DeleteFunc(moves, isForeign)
	for index := range moves {
		moves[index].confidence *= unknownConfidence
		moves[index].origin = nil
	}
	return partialRun{moves: moves, pathConfidence: unknownConfidence * unknownConfidence}
}

// findProgramPosition returns the index at which member follows the earlier instructions of the activation whose first
// move has the index first.
func findProgramPosition(moves []move, first int, member *move) int {
	for index := first; index < len(moves); index++ {
		next := &moves[index]
		if next.depth < member.depth ||
			next.depth == member.depth && next.instruction != nil && next.instruction.Index > member.instruction.Index {
			return index
		}
	}
	return len(moves)
}

// isComplete reports whether a partial run has exactly the members, and saw all their replies.
func (a *assembly) isComplete(candidate part) bool {
	count := 0
	for index := range candidate.moves {
		if next := &candidate.moves[index]; isRequest(next) {
			member := a.findMember(next.event)
			if member == nil || !isSameEvent(member.reply, next.reply) && (!mayHaveTimedOut(next, member.reply) || candidate.hasOverlooked(next, member.reply)) {
				return false
			}
			count++
		}
	}
	return count == len(a.members)
}

// hasOverlooked reports whether p has assumed a timeout of call, which the model lacks, only since its tile did not read reply. That
// precedes a message of p. A tile reads only some of those between the start of a long run and itself.
func (p *part) hasOverlooked(call *move, reply *wire.Event) bool {
	return call.instruction.Timeout == 0 && reply != nil && reply.Origin == wire.Captured && !reply.IsDiscarded &&
		slices.ContainsFunc(p.moves, func(next move) bool { return next.event != nil && next.event.Outbound && next.event.Time > reply.Time })
}

// mayHaveTimedOut reports whether call ended by a timeout that its reply, which may be nil, does not rule out.
func mayHaveTimedOut(call *move, reply *wire.Event) bool {
	if call.outcome != program.Timeout {
		return false
	}
	timeout := call.instruction.Timeout.Nanoseconds()
	return reply == nil || reply.Origin != wire.Captured || reply.IsDiscarded || call.event.MaxQueueDelay > 0 ||
		reply.EffectiveTime-call.event.EffectiveTime >= timeout-timeout/16
}

// hostContext is what a run that is parsed alone shares with the others of its host.
type hostContext struct {
	tiles     [][]wire.Event // as lattice.Window.HostTiles
	callTiles [][]wire.Event // as lattice.Window.CallTiles
	blocks    []wire.Block
}

// parseAgain finds the best path of root through exactly the given messages, for a run that is quiet, that no
// single tile saw whole, or about which tiles disagree.
func (s *Solver) parseAgain(
	host *program.Host, members []move, context hostContext, root *program.Program, beams beamPair, condition delay.Condition,
) partialRun {
	var events []*wire.Event
	lowestConfidence := float32(1)
	for _, member := range members {
		events = append(events, member.event)
		lowestConfidence = min(lowestConfidence, member.confidence)
		if member.reply != nil {
			events = append(events, member.reply)
		}
	}
	slices.SortStableFunc(events, func(a, b *wire.Event) int { return cmp.Compare(a.Time, b.Time) })
	span := timeline.Range{Start: events[0].Time, End: events[len(events)-1].Time + 1}
	p := s.acquireProblem(1)
	defer s.problems.Put(p)
	p.fillWindowWithEvents(host, span, events)
	p.window.HostTiles, p.window.CallTiles, p.window.Blocks = context.tiles, context.callTiles, context.blocks
	p.resetForWindow(span, span, visibility)
	for index, event := range p.window.Events {
		isTrigger := !event.Source.Outbound && event.Source.Kind != wire.KindReply
		if isTrigger || root.Kind == wire.KindTimer && p.window.CanStartTimer(&event, root) {
			p.roots = append(p.roots, lattice.Root{Event: int32(index), Programs: []*program.Program{root}})
		}
	}
	p.conditions.Fill(condition)
	p.buildAll(beams)
	p.assignment.ResetPrices()
	p.assignEvents()
	var best partialRun
	for run := range p.roots {
		if next := p.extractPartialRun(run); len(next.moves) > len(best.moves) {
			best = next
			best.moves = slices.Clone(next.moves)
		}
	}
	for index := range best.moves {
		best.moves[index].confidence *= lowestConfidence
	}
	return best
}
