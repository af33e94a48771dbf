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

// This file completes a run that has written to a blocked flow. Its tiles state the write without a message. Whether the flow
// transmitted it later shows only at the end of the block.

// unmatchedWriteConfidence is the most for an unsent step that the backlog of its flow lacks. A queue of the application may
// have dropped it, or else it was never written.
const unmatchedWriteConfidence = 0.8

// isUnsent reports whether m is a write to a blocked flow.
func (m move) isUnsent() bool {
	return m.action == lattice.Transmit && m.event == nil && m.instruction.Operation != program.Reply &&
		m.program.Targets[m.instruction.Index].IsRemote(m.to)
}

// mayBeBlocked reports whether a blocked flow can have shaped m.
func (m move) mayBeBlocked() bool {
	return m.isUnsent() || m.action == lattice.Deviate || m.event != nil && m.event.MaxQueueDelay > 0
}

// maxFollowedHandshakes bounds the pending handshakes that one write is followed through. A pool opens a connection for each call,
// just after the write.
const maxFollowedHandshakes = 8

// listFinalBlocks returns the final versions of the blocks that tile or an earlier one shows, and for which isSelected holds. Of many
// handshakes it returns those that start nearest to writeTime.
func (a *assembly) listFinalBlocks(tile timeline.Tile, writeTime int64, isSelected func(*wire.Block) bool) (blocks []wire.Block, err error) {
	locator, hasLocator := a.solutions.(BlockLocator)
	if !hasLocator {
		return nil, nil
	}
	recent, err := locator.ListRecentBlocks(tile)
	getDistance := func(block *wire.Block) int64 { return max(block.Start-writeTime, writeTime-block.Start) }
	var distances []int64
	for index := range recent {
		if block := &recent[index]; isSelected(block) {
			if blocks = append(blocks, *block); block.Reason == wire.PendingHandshake {
				distances = append(distances, getDistance(block))
			}
		}
	}
	if slices.Sort(distances); len(distances) > maxFollowedHandshakes {
		blocks = slices.DeleteFunc(blocks, func(block wire.Block) bool {
			return block.Reason == wire.PendingHandshake && getDistance(&block) > distances[maxFollowedHandshakes-1]
		})
	}
	for index := 0; index < len(blocks) && err == nil; index++ {
		blocks[index], err = locator.FindFinalBlock(blocks[index], tile)
	}
	return blocks, err
}

// listProbableEdges returns the edges of the lattice of run that have at least minResumptionPosterior, or are on its path.
func (p *problem) listProbableEdges(run int) (edges []int32) {
	chosen := &p.assignment.Lattices[run]
	for edge, probability := range p.assignment.ComputeFreeMarginals(run, chosen) {
		if probability >= minResumptionPosterior || slices.Contains(chosen.Path, int32(edge)) {
			edges = append(edges, int32(edge))
		}
	}
	return edges
}

// isUnsent is move.isUnsent for label, which may be nil.
func isUnsent(label *lattice.Label) bool {
	return label != nil && label.Action == lattice.Transmit && label.Event == assign.None && label.Instruction.Operation != program.Reply &&
		label.Program.Targets[label.Instruction.Index].IsRemote(label.To)
}

// mayHaveUnsent returns storedRun.mayHaveUnsent.
func (p *problem) mayHaveUnsent(run int) bool {
	return len(p.window.Blocks) > 0 && slices.ContainsFunc(p.labels[run], isUnsent) &&
		slices.ContainsFunc(p.listProbableEdges(run), func(edge int32) bool { return isUnsent(p.labels[run][edge]) })
}

// OutlineReader is an Observations that can describe a tile without decoding its events.
type OutlineReader interface {
	// ReadOutline is an optional ReadObservation whose result may have only Blocks and the absent coverage.
	ReadOutline(tile timeline.Tile) (*wire.Observation, error)
}

func readOutline(source Observations, tile timeline.Tile) (*wire.Observation, error) {
	if reader, canRead := source.(OutlineReader); canRead {
		return reader.ReadOutline(tile)
	}
	return source.ReadObservation(tile, true)
}

// addBacklogTiles adds the tiles in which a block can add to the run of source, which may continue until the tile last. Unless the
// run may have an unsent message, only a block that is visible there counts.
func (a *assembly) addBacklogTiles(source *part, last timeline.Tile, mayHaveUnsent bool) error {
	for tile, isVisible := last, mayHaveUnsent; !isVisible; tile++ {
		if last == source.tile || tile > last+1 {
			return nil
		}
		outline, err := readOutline(a.solutions, tile)
		if err != nil {
			return err
		}
		isVisible = len(outline.Blocks) > 0
	}
	library, host := a.solver.library, source.host
	span := timeline.Range{Start: source.tile.Range().Start, End: max(last.Range().End, source.tile.Range().End+MaxLookahead)}
	latestTime := span.Start
	for _, next := range source.moves {
		if isRequest(&next) {
			latestTime = next.event.Time
		}
	}
	for stream, count := range source.moves[0].program.Summary.Sends {
		if count == 0 {
			continue
		}
		messageType := host.Streams[stream].Type
		blocks, err := a.listFinalBlocks(last+1, latestTime, func(block *wire.Block) bool {
			return block.Queued.Overlaps(span) && slices.ContainsFunc(host.Receivers[stream], func(to deployment.ComponentIndex) bool {
				return library.MayCarry(block, messageType, to) || block.Reason == wire.CongestionWindow && library.Model.Deployment.MayRunOn(to, block.Peer)
			})
		})
		if err != nil {
			return err
		}
		wait := maxLookback
		if library.Model.Types[messageType].Kind == wire.KindCall {
			wait = findLongestStreamWait(host, stream)
		}
		for _, block := range blocks {
			// A timer can start after a handshake.
			if block.End-span.End < min(int64(count)*wait, maxLookback) || block.Reason == wire.PendingHandshake && !block.IsOpen() && !block.IsAborted {
				a.addTiles(max(block.End, span.Start), min(block.Queued.End, max(block.End, span.End)+maxLookback))
			}
			// The lattice of source lacks the paths with many timeouts, which only a later failure makes probable.
			for attempt := 2; mayHaveUnsent && wait < maxLookback && attempt <= count; attempt++ {
				if start := span.Start + int64(attempt)*wait; start-wait < block.Queued.End {
					a.addTiles(start, start+timeline.TileLength)
				}
			}
		}
	}
	return nil
}

// findLongestStreamWait returns for how long a sender can await a call of stream.
func findLongestStreamWait(host *program.Host, stream int) (longest int64) {
	for _, sender := range host.Senders[stream] {
		if sender.Timeout == 0 {
			return maxLookback
		}
		longest = max(longest, sender.LongestWait.Nanoseconds())
	}
	return longest
}

// listMemberBlocks returns the blocks during the members, if any can have shaped their run.
func (a *assembly) listMemberBlocks() ([]wire.Block, error) {
	locator, hasLocator := a.solutions.(BlockLocator)
	if !hasLocator || !slices.ContainsFunc(a.parts, func(next part) bool { return slices.ContainsFunc(next.moves, move.mayBeBlocked) }) {
		return nil, nil
	}
	var span timeline.Range
	for _, member := range a.members {
		for _, event := range [...]*wire.Event{member.event, member.reply} {
			if event != nil {
				span = span.Hull(timeline.Range{Start: event.Time, End: event.Time + visibility})
			}
		}
	}
	blocks, err := locator.ListRecentBlocks(timeline.TileAt(span.End))
	blocks = selectBlocks(blocks, span)
	for _, aborted := range a.lateAborts {
		blocks = append(slices.DeleteFunc(blocks, func(block wire.Block) bool { return block.IsVersionOf(&aborted) }), aborted)
	}
	return blocks, err
}

// listLateAborts returns the final versions of the blocks whose end aborts an unsent call that a hidden activation of moves still awaits.
// That activation then continues. No tile has this path unless it sends on the wire, since its caller may have timed out long before.
func (a *assembly) listLateAborts(moves []move) (aborted []wire.Block, err error) {
	var writeTime int64 // 0 until a captured request dates the write
	for _, next := range moves {
		if isRequest(&next) {
			writeTime = max(writeTime, next.event.Time)
		}
		if writeTime == 0 || !next.isUnsent() || next.depth == 0 || next.instruction.Operation != program.Call || next.outcome != program.NoMessage {
			continue
		}
		blocks, err := a.listFinalBlocks(timeline.TileAt(writeTime+MaxLookahead), writeTime, func(block *wire.Block) bool {
			return block.Queued.End > writeTime && a.solver.library.MayCarry(block, next.instruction.Type, next.to)
		})
		if err != nil {
			return nil, err
		}
		aborted = append(aborted, slices.DeleteFunc(blocks, func(block wire.Block) bool { return !block.IsAborted || block.Reason == wire.Backoff })...)
	}
	return aborted, nil
}

// resolveWrites gives each unsent step of run the message of a backlog that it has become, and each call that a block has made
// fail that block.
func (a *assembly) resolveWrites(run *Run) error {
	locator, hasLocator := a.solutions.(BlockLocator)
	if !hasLocator || !slices.ContainsFunc(run.Steps, func(step Step) bool {
		return step.IsUnsent || step.isQueued() || step.Event != nil && step.HasFailed() && !step.Failure
	}) {
		return nil
	}
	start := run.findFirstEvent().Ref()
	// The keys and the receivers are those of the steps before any is resolved.
	unsent := map[int]write{}
	for index := range a.replayer.steps {
		if run.Steps[index].IsUnsent {
			unsent[index] = write{writeKey: a.replayer.getWriteKey(start, index), receivers: a.replayer.listReceivers(index), lookupKey: a.replayer.findLookup(index).key}
		}
	}
	for index := range len(run.Steps) {
		var err error
		if step := &run.Steps[index]; step.IsUnsent {
			err = a.resolveWrite(locator, run, index, unsent[index])
		} else if step.isQueued() {
			err = a.resolveQueued(run, index)
		} else if step.Event != nil && step.Event.Outbound && (step.TimedOut || step.Aborted) {
			var call *program.Instruction
			if index < len(a.replayer.steps) { // the later steps are unmodeled
				call = a.replayer.details[index].instruction
			}
			step.Block, err = a.findBlockOfFailure(locator, step, call)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findFirstEvent returns the event of the first step that has one.
func (r *Run) findFirstEvent() *wire.Event {
	return r.Steps[slices.IndexFunc(r.Steps, func(step Step) bool { return step.Event != nil })].Event
}

// resolveWrite resolves the unsent step at index, of which source holds the key and the receivers.
func (a *assembly) resolveWrite(locator BlockLocator, run *Run, index int, source write) error {
	step := &run.Steps[index]
	blocks, err := a.listFinalBlocks(timeline.TileAt(step.SendTime+MaxLookahead), step.SendTime, func(block *wire.Block) bool {
		return block.Queued.Overlaps(timeline.Range{Start: step.SendTime, End: step.SendTime + 1}.Widen(contestedMargin)) &&
			slices.ContainsFunc(source.receivers, func(to deployment.ComponentIndex) bool { return a.solver.library.MayCarry(block, step.Type, to) })
	})
	if err == nil {
		err = a.correctReceiver(run, index, &source, blocks, locator)
	}
	if err != nil {
		return err
	}
	var best *queuedMessage
	var bestBlock *wire.Block
	confidence := unmatchedWriteConfidence
	for position := range blocks {
		block := &blocks[position]
		isUndrained, isOwnReceiver := block.IsOpen() || block.IsAborted, a.solver.library.MayCarry(block, step.Type, step.To)
		switch {
		case !isOwnReceiver:
		case isUndrained && (confidence < 1 || block.Start < step.Block.Start):
			step.Block, confidence = block, 1
		case step.Block == nil:
			step.Block = block
		}
		if isUndrained {
			continue
		}
		if block.Reason == wire.PendingHandshake { // a pool has many, and their callers have usually taken their messages
			if hasFree, err := a.hasFreeMessage(block); err != nil {
				return err
			} else if !hasFree {
				continue
			}
		}
		backlog, err := locator.LoadBacklog(*block)
		if err != nil {
			return err
		}
		if isOwnReceiver && confidence < 1 && backlog.hasMessageLike(step) {
			step.Block = block // the other flows to that host need not carry such messages
		}
		found, isPaired := backlog.byWrite[source.writeKey]
		for earlier := index - 1; earlier >= 0 && !isPaired; earlier-- {
			if cause := run.Steps[earlier].Event; cause != nil {
				found, isPaired = backlog.byWrite[getCandidateKey(cause.Ref(), step.Type)]
				isPaired = isPaired && (&write{messageType: step.Type, from: step.From, receivers: source.receivers, fields: step.Fields}).mayBecome(backlog.messages[found].event)
			}
		}
		if isPaired && (best == nil || backlog.messages[found].probability > best.probability) {
			message := &backlog.messages[found]
			if isWriter, err := a.isWriterOf(message.event); err != nil {
				return err
			} else if isWriter && !run.containsEvent(message.event) {
				best, bestBlock = message, block
			}
		}
	}
	if best == nil {
		run.boundWrite(index, confidence)
		return nil
	}
	step.Block = bestBlock
	if !a.solver.library.MayCarry(bestBlock, step.Type, step.To) {
		run.replaceReceiver(index, source.receivers[slices.IndexFunc(source.receivers, func(to deployment.ComponentIndex) bool {
			return a.solver.library.MayCarry(bestBlock, step.Type, to)
		})])
	}
	return a.attachMessage(run, index, best)
}

// hasMessageLike reports whether b has a message of the type and receiver of step.
func (b *Backlog) hasMessageLike(step *Step) bool {
	return slices.ContainsFunc(b.messages, func(message queuedMessage) bool {
		return message.event.Type == step.Type && message.event.To == step.To
	})
}

// replaceReceiver gives the step at index the receiver to, and its former one to the alternative origins that had that.
func (r *Run) replaceReceiver(index int, to deployment.ComponentIndex) {
	step := &r.Steps[index]
	for _, effect := range r.Steps {
		for position, origin := range effect.AlternativeOrigins {
			if origin.Step == NoStep && origin.Rule == step.Rule && origin.To == to {
				effect.AlternativeOrigins[position].To = step.To
			}
		}
	}
	step.To = to
}

// attachMessage makes message that of the unsent step at index.
func (a *assembly) attachMessage(run *Run, index int, message *queuedMessage) error {
	step := &run.Steps[index]
	step.Event, step.Fields, step.IsUnsent = message.event, nil, false
	step.SendTime = min(step.SendTime, message.event.Time)
	step.ReceiveTime = step.SendTime
	run.boundWrite(index, message.confidence)
	if step.Kind != wire.KindCall {
		return nil
	}
	reply, err := a.solutions.FindReply(step.Event)
	if reply != nil {
		answer := newWireStep(reply, index, step.Rule)
		answer.From, answer.To, answer.After = step.To, step.From, []int{index}
		run.Steps = append(run.Steps, answer)
	}
	return err
}

// boundWrite limits the confidence of the step at index, and of all that depends on it.
func (r *Run) boundWrite(index int, confidence float64) {
	r.boundStep(index, confidence)
	for effect := range r.Steps {
		origin := effect
		for r.Steps[origin].Cause != NoStep {
			origin = r.Steps[origin].Cause
		}
		if origin == index {
			r.Steps[effect].CauseConfidence = min(r.Steps[effect].CauseConfidence, confidence)
		}
	}
}

// resolveQueued sets the block of the step at index, which lies in a backlog. Only its position there has distinguished a call from
// equal ones, so those bound its confidence.
func (a *assembly) resolveQueued(run *Run, index int) error {
	step := &run.Steps[index]
	event, tile := step.Event, timeline.TileAt(step.Event.Time)
	blocks, err := a.listFinalBlocks(tile, event.Time, func(block *wire.Block) bool { return block.IsInBacklog(&event.Message) })
	if err != nil {
		return err
	}
	if len(blocks) > 0 && blocks[0].Reason != wire.CongestionWindow && event.Time-step.SendTime >= minStall {
		step.Block = &blocks[0]
	}
	observation, err := a.solutions.ReadObservation(tile, true)
	if err == nil && event.Kind != wire.KindReply && run.Steps[0].Event != nil && containsEvent(observation.Events, func(other *wire.Event) bool {
		return other.MaxQueueDelay > 0 && other.Type == event.Type && other.ID.Flow == event.ID.Flow && other.ID != event.ID &&
			countSharedValues(other, run.Steps[0].Event) >= countSharedValues(event, run.Steps[0].Event)
	}) {
		run.boundWrite(index, orderedMatchConfidence)
	}
	return err
}

// DisconnectionFinder is an Observations that can blame the loss of a datagram on its sender's link.
type DisconnectionFinder interface {
	// FindDisconnection returns the interval in which the host had no connectivity, if that has lost the datagram call, or else nil.
	FindDisconnection(call *wire.Event) (*wire.Block, error)
}

// findBlockOfFailure returns the block that has made the transmitted call of step fail, or nil. call is its instruction, or nil.
func (a *assembly) findBlockOfFailure(locator BlockLocator, step *Step, call *program.Instruction) (block *wire.Block, err error) {
	if block, err = a.findBlockOfMessage(locator, step); block != nil || !step.TimedOut || err != nil {
		return block, err
	}
	block, err = a.findBlockOfReply(locator, step, call)
	if finder, canFind := a.solutions.(DisconnectionFinder); canFind && block == nil && err == nil && step.Event.ID.Flow.Transport == wire.UDP {
		return finder.FindDisconnection(step.Event)
	}
	return block, err
}

// findBlockOfMessage returns the block that has kept the transmitted message of step from its receiver, or nil. For a datagram
// that is the block of any connection with its peer.
func (a *assembly) findBlockOfMessage(locator BlockLocator, step *Step) (*wire.Block, error) {
	event := step.Event
	for tile := timeline.TileAt(event.Time); tile <= timeline.TileAt(event.Time+MaxLookahead); tile++ {
		observation, err := a.solutions.ReadObservation(tile, true)
		if err != nil {
			return nil, err
		}
		for _, block := range observation.Blocks {
			sharesPath := block.Flow == event.ID.Flow && block.Reason != wire.CongestionWindow ||
				event.ID.Flow.Transport != wire.TCP && block.Peer == event.Peer && block.IsOfPath()
			if sharesPath && block.Start < event.Time+contestedMargin && block.End-step.SendTime >= minStall {
				block, err = locator.FindFinalBlock(block, tile)
				return &block, err
			}
		}
		if containsEvent(observation.Events, func(reply *wire.Event) bool { return reply.Call != nil && *reply.Call == event.Ref() }) {
			break
		}
	}
	return nil, nil
}

// findBlockOfReply returns a block that shows the path to the callee of step interrupted when call timed out, or nil. The call itself was
// acknowledged, so only other flows show that: those to the same host, or any if this host has lost its connectivity.
func (a *assembly) findBlockOfReply(locator BlockLocator, step *Step, call *program.Instruction) (*wire.Block, error) {
	if call == nil {
		return nil, nil
	}
	start, end := step.Event.Time, step.Event.Time+min(cmp.Or(call.Timeout.Nanoseconds(), MaxLookahead), maxTimeoutLookback)
	reply, err := a.solutions.FindReply(step.Event)
	if err != nil {
		return nil, err
	} else if reply != nil && !reply.MayBeUndelivered() {
		end = min(end, reply.Time)
	}
	for tile := timeline.TileAt(start); tile <= timeline.TileAt(end); tile++ {
		observation, err := a.solutions.ReadObservation(tile, true)
		if err != nil {
			return nil, err
		}
		for index := 0; index < min(len(observation.Blocks), maxFollowedHandshakes); index++ {
			if block := observation.Blocks[index]; block.IsOfPath() && block.Start < end && block.End >= end {
				if block, err = locator.FindFinalBlock(block, tile); err != nil {
					return nil, err
				} else if block.End >= end && (block.IsLocal || block.Peer == step.Event.Peer) {
					return &block, nil
				}
			}
		}
	}
	return nil, nil
}
