package infer

import (
	"slices"

	"kilntrace/internal/engine/infer/entropy"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
)

// The uses of codePosition, each with its own models.
const (
	triggerPosition = iota
	movePosition
	linkPosition
	notePosition
	positionUses
)

// codePosition codes any position, relative to near if both are in one tile.
func (c *columnCoder) codePosition(use int, position, near eventPosition) eventPosition {
	models := &c.models.position[use]
	offset := near.offset + c.CodeNumber(&models.offset, position.offset-near.offset)
	position.offset = c.requireRange("tile offset", offset, -maxTileOffset, maxTileOffset+1)
	if position.offset == near.offset && near.index >= 0 {
		position.index = near.index + 1 + c.CodeNumber(&models.delta, position.index-near.index-1)
	} else {
		position.index = c.CodeNumber(&models.index, position.index)
	}
	if position.offset == 0 {
		position.index = c.requireRange("event index", position.index, ownReply.index, len(c.events))
	} else {
		position.index = c.requireRange("event index", position.index, 0, 1<<30)
	}
	return position
}

// The codes of a trigger that c.triggers lacks. Other codes are the number of its entries that the run skips.
const (
	timerTrigger = -1
	otherTrigger = -2
)

// codeTrigger codes the trigger of a run, which is noEvent for a timer. It also returns the index of the program that
// the trigger starts, or -1 if that is not known.
func (c *columnCoder) codeTrigger(trigger eventPosition) (_ eventPosition, handler int32) {
	code, remaining := int32(otherTrigger), c.triggers[c.nextTrigger:]
	switch {
	case c.IsDecoding() || trigger.offset != 0:
	case trigger == noEvent:
		code = timerTrigger
	case len(remaining) > 0 && remaining[0] == trigger.index:
		code = 0
	default:
		if position, found := slices.BinarySearch(remaining, trigger.index); found {
			code = int32(position)
		}
	}
	code = c.requireRange("code of the trigger", c.CodeNumber(&c.models.triggerKind, code), otherTrigger, len(remaining))
	switch code {
	case timerTrigger:
		return noEvent, -1
	case otherTrigger:
		trigger = c.codePosition(triggerPosition, trigger, c.cursor.trigger)
		c.requireRange("trigger index", trigger.index, 0, 1<<30)
		return trigger, -1
	}
	c.nextTrigger += int(code) + 1
	return eventPosition{0, remaining[code]}, c.handlers[c.nextTrigger-1]
}

// codeEvent codes the event of a move that has one, and makes the run its owner.
func (c *columnCoder) codeEvent(next *storedMove) {
	cursor := &c.cursor
	isSameRule := next.rule == cursor.previous.rule
	switch _, instruction := next.resolveRule(c.host); {
	case next.action == lattice.Start:
		next.event = cursor.trigger
	case instruction.Operation == program.Reply:
		return
	case next.action == lattice.Join:
		next.event = c.codePosition(notePosition, next.event, cursor.lastSent)
		return
	default:
		next.event = c.codeRequest(next, c.requests.byType[instruction.Type], isSameRule)
	}
	cursor.hasEarlierEvent = cursor.hasEarlierEvent || next.event.offset < 0
	end := next.event
	if next.event.offset == 0 && c.err == nil {
		c.owners[next.event.index] = cursor.run + 1
		if next.action == lattice.Transmit {
			end.index = max(end.index, c.partners[end.index])
		}
	}
	// A fanout ends with its latest reply.
	if !isSameRule || next.iteration != cursor.previous.iteration || end.offset != cursor.lastEnd.offset ||
		end.index > cursor.lastEnd.index {
		cursor.lastEnd = end
	}
	cursor.lastSent = next.event
}

// requestContext holds the models of the messages of one instruction.
type requestContext struct {
	isUnexpected entropy.Bit
	// isConcurrent: the latest message was nearer to the previous one than to the end of its call.
	isConcurrent bool
}

// codeRequest codes the call or event that a move sends. In this tile it is nearly always the first of the free ones
// after the end of the run's previous call, or after its previous message if that is concurrent.
func (c *columnCoder) codeRequest(next *storedMove, free requestSet, isRepeated bool) eventPosition {
	key := uint32(next.program)<<16 + uint32(next.instruction)<<2
	if isRepeated {
		key++
	}
	if c.cursor.lastSent.offset != 0 {
		key += 2
	}
	context, position := &c.models.requests[key*0x9e3779b1>>16%requestContextCount], next.event
	starts := [2]int32{c.cursor.lastEnd.findSuccessor(), c.cursor.lastSent.findSuccessor()}
	if context.isConcurrent != isRepeated {
		starts[0], starts[1] = starts[1], starts[0]
	}
	expected := eventPosition{0, free.findNext(starts[0])}
	switch irregular := &c.models.isIrregular[min(max(c.cursor.lastSent.offset, -1), 1)+1]; {
	case c.cursor.lastSent.offset <= 0 && expected.index >= 0 && !c.CodeBit(&context.isUnexpected, position != expected):
		position = expected
	case c.CodeBit(irregular, position.offset != 0 || !free.contains(position.index)):
		position = c.codePosition(movePosition, position, c.cursor.lastSent)
		c.requireRange("event index", position.index, 0, 1<<30)
		return position
	default:
		position = eventPosition{0, c.codeRank(context, free, starts, position.index, c.selectRankModel(isRepeated))}
		c.requireRange("index of a ranked message", position.index, 0, len(c.events))
		if c.err != nil {
			return noEvent
		}
	}
	free.remove(position.index)
	return position
}

// findSuccessor returns the first index in the tile after p, or 0 if p is in another tile.
func (p eventPosition) findSuccessor() int32 {
	if p.offset != 0 {
		return 0
	}
	return max(p.index+1, 0)
}

// codeRank codes a member of free by its rank from the nearer of starts. A tie keeps the first.
func (c *columnCoder) codeRank(context *requestContext, free requestSet, starts [2]int32, member int32, model *entropy.Number) int32 {
	var ranks [2]int32
	if !c.IsDecoding() {
		ranks = [2]int32{free.computeRank(starts[0], member), free.computeRank(starts[1], member)}
	}
	nearer := 0
	if starts[0] != starts[1] && c.CodeBit(&c.models.isOtherAnchor, max(2*ranks[1], 1-2*ranks[1]) < max(2*ranks[0], 1-2*ranks[0])) {
		nearer, context.isConcurrent = 1, !context.isConcurrent
		model = &c.models.rank[3]
	}
	rank := c.CodeNumber(model, ranks[nearer])
	if c.IsDecoding() {
		return free.findByRank(starts[nearer], rank)
	}
	return member
}

func (c *columnCoder) selectRankModel(isRepeated bool) *entropy.Number {
	switch {
	case isRepeated:
		return &c.models.rank[0]
	case c.cursor.lastEnd.offset != 0 || c.cursor.lastEnd == noEvent:
		return &c.models.rank[1]
	}
	return &c.models.rank[2]
}
