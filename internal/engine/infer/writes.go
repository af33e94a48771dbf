package infer

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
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

// listFinalBlocks returns the final versions of the blocks that tile or an earlier one shows, and for which isSelected holds.
func (a *assembly) listFinalBlocks(tile timeline.Tile, isSelected func(*wire.Block) bool) (blocks []wire.Block, err error) {
	locator, hasLocator := a.solutions.(BlockLocator)
	if !hasLocator {
		return nil, nil
	}
	recent, err := locator.ListRecentBlocks(tile)
	for index := 0; index < len(recent) && err == nil; index++ {
		if block := recent[index]; isSelected(&block) {
			block, err = locator.FindFinalBlock(block, tile)
			blocks = append(blocks, block)
		}
	}
	return blocks, err
}

// addBacklogTiles adds the tiles in which the end of a block can resume an unsent call of source.
func (a *assembly) addBacklogTiles(source *part) error {
	wait := timeline.Range{Start: source.tile.Range().Start, End: source.tile.Range().End + MaxLookahead}
	for _, call := range source.moves {
		if !call.isUnsent() || call.instruction.Operation != program.Call {
			continue
		}
		if wait.End += call.instruction.LongestWait.Nanoseconds(); call.instruction.Timeout == 0 {
			wait.End += a.solver.library.Model.Parameters.MaxActivation
		}
		blocks, err := a.listFinalBlocks(source.tile+1, func(block *wire.Block) bool {
			return block.Queued.Overlaps(wait) && a.solver.library.MayCarry(block, call.instruction.Type, call.to)
		})
		if err != nil {
			return err
		}
		for _, block := range blocks {
			if block.End < wait.End {
				a.addTiles(max(block.End, wait.Start), min(block.Queued.End, wait.End))
			}
		}
	}
	return nil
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
	return selectBlocks(blocks, span), err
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
	for index := range len(run.Steps) {
		var err error
		if step := &run.Steps[index]; step.IsUnsent {
			err = a.resolveWrite(locator, run, writeKey{start, index})
		} else if step.isQueued() {
			err = a.resolveQueued(run, index)
		} else if step.Event != nil && step.Event.Outbound && (step.TimedOut || step.Aborted) {
			step.Block, err = a.findBlockOfMessage(locator, step)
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

// mayQueue reports whether block can hold step, which is unsent.
func (s *Solver) mayQueue(block *wire.Block, step *Step) bool {
	return block.Queued.Overlaps(timeline.Range{Start: step.SendTime, End: step.SendTime + 1}.Widen(contestedMargin)) &&
		s.library.MayCarry(block, step.Type, step.To)
}

func (a *assembly) resolveWrite(locator BlockLocator, run *Run, key writeKey) error {
	step := &run.Steps[key.step]
	blocks, err := a.listFinalBlocks(timeline.TileAt(step.SendTime+MaxLookahead), func(block *wire.Block) bool { return a.solver.mayQueue(block, step) })
	if err != nil {
		return err
	}
	confidence := unmatchedWriteConfidence
	for index := range blocks {
		block := &blocks[index]
		if block.IsOpen() || block.IsAborted {
			if confidence < 1 || block.Start < step.Block.Start {
				step.Block, confidence = block, 1
			}
			continue
		}
		if step.Block == nil {
			step.Block = block
		}
		backlog, err := locator.LoadBacklog(*block)
		if err != nil {
			return err
		}
		if match, found := backlog.byWrite[key]; found {
			step.Block = block
			return a.attachMessage(run, key.step, match)
		}
	}
	run.boundWrite(key.step, confidence)
	return nil
}

// attachMessage makes the message of match that of the unsent step at index.
func (a *assembly) attachMessage(run *Run, index int, match backlogMatch) error {
	step := &run.Steps[index]
	step.Event, step.Fields, step.IsUnsent = match.message, nil, false
	step.SendTime = min(step.SendTime, match.message.Time)
	step.ReceiveTime = step.SendTime
	run.boundWrite(index, match.confidence)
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
	blocks, err := a.listFinalBlocks(tile, func(block *wire.Block) bool { return block.IsInBacklog(&event.Message) })
	if err != nil {
		return err
	}
	if len(blocks) > 0 && event.Time-step.SendTime >= minStall {
		step.Block = &blocks[0]
	}
	observation, err := a.solutions.ReadObservation(tile, true)
	if err == nil && event.Kind != wire.KindReply && run.Steps[0].Event != nil && slices.ContainsFunc(observation.Events, func(other wire.Event) bool {
		return other.MaxQueueDelay > 0 && other.Type == event.Type && other.ID.Flow == event.ID.Flow && other.ID != event.ID &&
			countSharedValues(&other, run.Steps[0].Event) >= countSharedValues(event, run.Steps[0].Event)
	}) {
		run.boundWrite(index, orderedMatchConfidence)
	}
	return err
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
			sharesPath := block.Flow == event.ID.Flow || event.ID.Flow.Transport != wire.TCP && block.Peer == event.Peer && block.Reason != wire.ZeroWindow
			if sharesPath && block.Start < event.Time+contestedMargin && block.End-step.SendTime >= minStall {
				block, err = locator.FindFinalBlock(block, tile)
				return &block, err
			}
		}
		if slices.ContainsFunc(observation.Events, func(reply wire.Event) bool { return reply.Call != nil && *reply.Call == event.Ref() }) {
			break
		}
	}
	return nil, nil
}
