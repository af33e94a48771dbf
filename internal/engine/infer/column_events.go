package infer

import (
	"slices"

	"kilntrace/internal/engine/infer/entropy"
	"kilntrace/internal/model/wire"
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

// codeTrigger codes the trigger of a run, which is noEvent for a timer.
func (c *columnCoder) codeTrigger(trigger eventPosition) eventPosition {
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
		return noEvent
	case otherTrigger:
		trigger = c.codePosition(triggerPosition, trigger, c.cursor.trigger)
		c.requireRange("trigger index", trigger.index, 0, 1<<30)
		return trigger
	}
	c.nextTrigger += int(code) + 1
	return eventPosition{0, remaining[code]}
}

// codeRequest codes the call or event that a move sends. In this tile it is nearly always the first one of its type
// that no run has yet, after the end of the run's previous call, or after its previous message if that is concurrent.
func (c *columnCoder) codeRequest(context *shapeContext, position eventPosition, messageType wire.TypeIndex, isRepeated bool) eventPosition {
	anchors, requests := [2]eventPosition{c.cursor.lastEnd, c.cursor.lastSent}, &c.requests[messageType]
	list := requests.indexes
	var target int
	isRegular := !c.IsDecoding() && position.offset == 0 && c.owners[position.index] == 0
	if isRegular {
		target = requests.findFirstAfter(eventPosition{0, position.index - 1})
		isRegular = target < len(list) && list[target] == position.index
	}
	irregular := &c.models.isIrregular[min(max(c.cursor.lastSent.offset, -1), 1)+1]
	if c.CodeBit(irregular, !isRegular) {
		return c.codePosition(movePosition, position, c.cursor.lastSent)
	}
	start, rank := requests.findFirstAfter(anchors[0]), int32(0)
	if !c.IsDecoding() {
		rank = c.countFree(list, start, target)
	}
	if anchors[0] != anchors[1] {
		otherStart, otherRank := requests.findFirstAfter(anchors[1]), int32(0)
		if !c.IsDecoding() {
			otherRank = c.countFree(list, otherStart, target)
		}
		// A tie keeps the anchor that this context had last.
		distance, otherDistance := max(2*rank, 1-2*rank), max(2*otherRank, 1-2*otherRank)
		isConcurrent := otherDistance < distance || otherDistance == distance && context.isConcurrent
		if c.CodeBit(&c.models.isOtherAnchor, isConcurrent != context.isConcurrent) {
			context.isConcurrent = !context.isConcurrent
		}
		if context.isConcurrent {
			start, rank = otherStart, otherRank
		}
	}
	rank = c.CodeNumber(c.selectRankModel(isRepeated), rank)
	if c.IsDecoding() {
		target = c.findFree(list, start, rank)
	}
	target = int(c.requireRange("rank of a message", int32(target), 0, len(list)))
	if c.err != nil {
		return noEvent
	}
	return eventPosition{0, list[target]}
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

// requestList holds the calls or events of one type that the host sent in the tile.
type requestList struct {
	indexes []int32 // ascending
	latest  int     // the result of the latest search
}

// maxLinearSteps is the distance from the latest result within which a search of a requestList is linear. Runs
// are coded in time order, so most are.
const maxLinearSteps = 4

// findFirstAfter returns the position in l.indexes of the first event after anchor.
func (l *requestList) findFirstAfter(anchor eventPosition) int {
	if anchor.offset != 0 {
		return 0
	}
	position := l.latest
	for range maxLinearSteps {
		switch {
		case position < len(l.indexes) && l.indexes[position] <= anchor.index:
			position++
		case position > 0 && l.indexes[position-1] > anchor.index:
			position--
		default:
			l.latest = position
			return position
		}
	}
	l.latest, _ = slices.BinarySearch(l.indexes, anchor.index+1)
	return l.latest
}

// countFree returns the rank of list[target] among the events without an owner: from 0 at start on, and from -1
// before it.
func (c *columnCoder) countFree(list []int32, start, target int) (rank int32) {
	for _, index := range list[min(start, target):max(start, target)] {
		if c.owners[index] == 0 {
			rank++
		}
	}
	if target < start {
		return -rank
	}
	return rank
}

// findFree is the inverse of countFree. Its result is outside list if no event has the rank.
func (c *columnCoder) findFree(list []int32, start int, rank int32) int {
	step := 1
	if rank < 0 {
		step, start, rank = -1, start-1, -rank-1
	}
	for ; start >= 0 && start < len(list); start += step {
		if c.owners[list[start]] == 0 {
			rank--
		}
		if rank < 0 {
			break
		}
	}
	return start
}
