package infer

import (
	"fmt"
	"slices"

	"kilntrace/internal/engine/infer/entropy"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// contextCount is the size of the hash table of shapeContext.
	contextCount = 256
	// requestContextCount and templateListCount are the sizes of the hash tables of requestContext and templateList.
	requestContextCount = 256
	templateListCount   = 32
	// maxTemplates bounds the templates of one list.
	maxTemplates = 8
	shapeFields  = 10
	noteFields   = 12
	// maxMoves bounds the moves that a decoder accepts for one tile.
	maxMoves = 1 << 24
)

// shapeContext remembers the two latest shapes that followed one shape under one caller. The end of a run is the
// zero shape.
type shapeContext struct {
	key    uint32
	recent [2]shape
	count  uint8
	// history has a bit for each of the last two shapes, which is set if it was not recent[0].
	history uint8
}

// runCursor is what predicts the next move of a run.
type runCursor struct {
	run int32
	// lastSent is the latest trigger, call or event, and lastEnd its reply if this tile has that.
	trigger, lastSent, lastEnd eventPosition
	hasEarlierEvent, isPlain   bool
	previous                   *storedMove
	lowestConfidence           confidenceLevel
	lastNote                   int32 // as storedMove.note
}

// shapeCursor is what predicts the next shape of a run.
type shapeCursor struct {
	previous    shape
	repeatCount int // of the instruction of previous
	// stack holds, by depth, the rule of the latest move.
	stack [program.MaxDepth + 2]rule
}

// templateList holds the moves of earlier runs of one program, whose shapes most later runs repeat. The latest is first.
type templateList struct {
	templates [maxTemplates]span
	count     int32
	isNew     entropy.Bit
	isSkipped [maxTemplates]entropy.Bit
}

// noMove precedes the first move of each run.
var noMove = storedMove{shape: shape{rule: rule{-1, -1}}}

// codeMoves codes the shapes of a run, and then its events and confidences.
func (c *columnCoder) codeMoves(run *storedRun, handler int32) {
	c.codeTemplate(run, handler)
	moves := c.moves[run.moves.start:run.moves.end]
	if c.err == nil && moves[0].hasEvent != (c.cursor.trigger != noEvent) {
		c.err = fmt.Errorf("the start of run %d does not match its trigger %v", c.cursor.run, c.cursor.trigger)
	}
	c.cursor.previous = &noMove
	for index := 0; index < len(moves) && c.err == nil; index++ {
		// An encoder codes each move in place; a repeated note then refers to its first copy.
		next := &moves[index]
		if next.hasEvent {
			c.codeEvent(next)
		}
		if !c.cursor.isPlain {
			c.codeConfidence(next)
		}
		c.cursor.previous = next
	}
	if c.IsExhausted() {
		c.err = errTruncated
	}
}

// codeTemplate codes the shapes of a run as those of an earlier one, or else one by one. A decoder appends the moves.
func (c *columnCoder) codeTemplate(run *storedRun, handler int32) {
	list, position := &c.models.templates[uint32(handler+1)%templateListCount], int32(0)
	if c.IsDecoding() {
		run.moves = span{int32(len(c.moves)), int32(len(c.moves))}
	} else {
		for position < list.count && !c.haveEqualShapes(list.templates[position], run.moves) {
			position++
		}
	}
	if list.count == 0 || c.CodeBit(&list.isNew, position == list.count) {
		c.codeShapes(run, handler)
		list.count = min(list.count+1, maxTemplates)
		position = list.count - 1
	} else {
		skipped := int32(0)
		for skipped < list.count-1 && c.CodeBit(&list.isSkipped[skipped], skipped < position) {
			skipped++
		}
		position = skipped
		if template := list.templates[position]; c.IsDecoding() {
			for index := template.start; index < template.end; index++ {
				c.moves = append(c.moves, storedMove{shape: c.moves[index].shape, event: noEvent})
			}
			run.moves.end = c.requireRange("move count", int32(len(c.moves)), run.moves.start, maxMoves)
		}
	}
	for ; position > 0; position-- {
		list.templates[position] = list.templates[position-1]
	}
	list.templates[0] = run.moves
}

func (c *columnCoder) haveEqualShapes(a, b span) bool {
	left, right := c.moves[a.start:a.end], c.moves[b.start:b.end]
	if len(left) != len(right) {
		return false
	}
	for index := range left {
		if left[index].shape != right[index].shape {
			return false
		}
	}
	return true
}

func (c *columnCoder) codeShapes(run *storedRun, handler int32) {
	c.shapes = shapeCursor{previous: noMove.shape}
	c.shapes.stack[0] = rule{handler, -1}
	for index := run.moves.start; c.err == nil; index++ {
		var next shape
		if index < run.moves.end {
			next = c.moves[index].shape
		}
		c.codeShape(c.findContext(), &next)
		c.checkShape(&next)
		if next.action == 0 || c.err != nil {
			return
		}
		c.advanceShapes(&next)
		if c.IsDecoding() {
			c.moves = append(c.moves, storedMove{shape: next, event: noEvent})
			run.moves.end = c.requireRange("move count", index+1, run.moves.start, maxMoves)
		}
	}
}

func (c *columnCoder) findContext() *shapeContext {
	cursor, previous := &c.shapes, &c.shapes.previous
	key := uint32(cursor.stack[previous.depth].program)<<20 ^ uint32(previous.instruction)<<8 ^
		uint32(previous.action)<<4 ^ uint32(previous.depth)
	if previous.depth > 0 {
		key += (uint32(cursor.stack[previous.depth-1].program)<<12 ^ uint32(cursor.stack[previous.depth-1].instruction)) * 0x85ebca6b
	}
	key += (uint32(previous.outcome)<<16 ^ uint32(previous.to) ^ uint32(previous.iteration)<<24) * 0xc2b2ae35
	if previous.hasEvent && previous.action == lattice.Transmit &&
		cursor.repeatCount < len(c.host.Programs[previous.program].Targets[previous.instruction].Remote) {
		key = ^key // a fanout goes on
	}
	context := &c.models.contexts[key*0x9e3779b1>>16%contextCount]
	if context.key != key {
		*context = shapeContext{key: key}
	}
	return context
}

func (c *columnCoder) codeShape(context *shapeContext, value *shape) {
	history := min(context.history&3, 2)
	context.history <<= 1
	if context.count > 0 && !c.CodeBit(&c.models.isNew[0][history], !c.IsDecoding() && *value != context.recent[0]) {
		if c.IsDecoding() {
			*value = context.recent[0]
		}
		return
	}
	if context.count > 0 {
		context.history |= 1
	}
	if context.count > 1 && !c.CodeBit(&c.models.isNew[1][history], *value != context.recent[1]) {
		*value = context.recent[1]
	} else {
		*value = c.codeNewShape(*value)
	}
	context.recent[1] = context.recent[0]
	context.recent[0], context.count = *value, min(context.count+1, 2)
}

// codeNewShape codes each field as its difference from what the program text suggests.
func (c *columnCoder) codeNewShape(value shape) (result shape) {
	models, previous := &c.models.shape, &c.shapes.previous
	codeField := func(field int, value, predicted int32) int32 {
		return predicted + c.CodeNumber(&models[field], value-predicted)
	}
	action, depth := lattice.Transmit, int32(previous.depth)
	switch _, instruction := previous.resolveRule(c.host); {
	case previous.action == 0:
		action = lattice.Start
	case previous.action == lattice.Transmit && instruction.Operation == program.Reply && depth == 0:
		action = 0
	case previous.action == lattice.Transmit && instruction.Operation == program.Reply:
		depth--
	case previous.action == lattice.Transmit && !previous.hasEvent:
		depth++
	}
	result.action = lattice.Action(c.requireRange("action", codeField(0, int32(value.action), int32(action)), 0, int(lattice.Deviate)+1))
	if result.action == 0 {
		return result
	}
	result.depth = uint8(c.requireRange("depth", codeField(1, int32(value.depth), depth), 0, program.MaxDepth+1))
	top := c.shapes.stack[result.depth]
	result.program = c.requireRange("program", codeField(2, value.program, top.program), -1, len(c.host.Programs))
	instructionCount := 0
	if result.program >= 0 {
		instructionCount = len(c.host.Programs[result.program].Messages)
	}
	if result.action != lattice.Start {
		top.instruction++
	}
	result.instruction = c.requireRange("instruction", codeField(3, value.instruction, top.instruction), -1, instructionCount)
	predicted := c.predictShape(result)
	result.hasEvent = c.codeFlag(&models[4], value.hasEvent != predicted.hasEvent) != predicted.hasEvent
	if result.hasEvent {
		predicted.to = sameAsEvent
	} else {
		predicted.reply = noReply
	}
	result.reply = replyState(c.requireRange("reply state", codeField(5, int32(value.reply), int32(predicted.reply)), 0, int(lostReply)+1))
	if result.reply == capturedReply && result.action == lattice.Transmit {
		predicted.outcome = sameAsEvent
	}
	result.to = c.requireRange("receiver", codeField(6, value.to, predicted.to), sameAsEvent, len(c.library.Model.Deployment.Components))
	result.outcome = c.requireRange("outcome", codeField(7, value.outcome, predicted.outcome), sameAsEvent, len(c.library.Model.Types))
	result.iteration = uint8(codeField(8, int32(value.iteration), 0))
	result.failsByValue = c.codeFlag(&models[9], value.failsByValue)
	return result
}

// predictShape completes a shape that has its action and its rule.
func (c *columnCoder) predictShape(known shape) shape {
	handler, instruction := known.resolveRule(c.host)
	known.to, known.outcome = int32(deployment.UnknownComponent), int32(program.NoMessage)
	switch {
	case handler == nil:
		known.to, known.outcome = 0, 0
	case instruction == nil:
		known.hasEvent = c.cursor.trigger != noEvent
		known.to = int32(handler.Component)
		known.outcome = 0
		if c.library.Model.Types[handler.Trigger].Kind == wire.KindCall {
			known.reply = capturedReply
		}
	case instruction.Operation == program.Reply:
		known.hasEvent = known.depth == 0 && known.action == lattice.Transmit
	case known.action != lattice.Suspend && known.action != lattice.Omit:
		targets := &handler.Targets[instruction.Index]
		known.hasEvent = len(targets.Remote) > 0 && known.action != lattice.Expire
		if len(targets.Hidden) > 0 {
			known.to = int32(targets.Hidden[0].Component)
		}
		if instruction.Operation == program.Call && known.action == lattice.Transmit {
			known.reply = capturedReply
		}
	}
	return known
}

// checkShape records an error unless a move of the shape can follow the previous one.
func (c *columnCoder) checkShape(next *shape) {
	previous := &c.shapes.previous
	isValid := (next.action == lattice.Start) == (previous.action == 0)
	switch next.action {
	case 0, lattice.Deviate:
		isValid = isValid && !next.hasEvent
	case lattice.Start:
		isValid = isValid && next.program >= 0 && next.instruction < 0 && next.depth == 0
	default:
		isValid = isValid && next.instruction >= 0 && (!next.hasEvent || next.action == lattice.Transmit || next.action == lattice.Join)
	}
	if next.reply != noReply {
		_, instruction := next.resolveRule(c.host)
		isValid = isValid && next.hasEvent && (instruction == nil || instruction.Operation != program.Reply)
	}
	if !isValid && c.err == nil {
		c.err = fmt.Errorf("action %d of run %d cannot follow action %d", next.action, c.cursor.run, previous.action)
	}
	if c.IsExhausted() {
		c.err = errTruncated
	}
}

func (c *columnCoder) codeConfidence(next *storedMove) {
	previous, modelContext := c.cursor.previous, 0
	if next.rule == previous.rule {
		modelContext = 3
	} else if previous.confidence != 0 {
		modelContext = 2
	} else if next.event != noEvent && next.action != lattice.Start {
		modelContext = 1
	}
	if previous.note == 0 && !c.CodeBit(&c.models.isChanged[modelContext], next.confidence != previous.confidence || next.note != 0) {
		next.confidence = previous.confidence
		return
	}
	next.confidence = c.codeLevel(&c.models.moveConfidence[modelContext], next.confidence, previous.confidence)
	c.cursor.lowestConfidence = max(c.cursor.lowestConfidence, next.confidence)
	noteContext := 0
	if confidenceLevels[next.confidence] < 1-minAlternativeProbability {
		noteContext = 1
	}
	if previous.note != 0 {
		noteContext += 2
	}
	if !c.CodeBit(&c.models.hasNote[noteContext], next.note != 0) {
		return
	}
	var note moveNote
	if !c.IsDecoding() {
		note = c.notes[next.note-1]
	}
	if c.cursor.lastNote != 0 && c.CodeBit(&c.models.isSameNote, note == c.notes[c.cursor.lastNote-1]) {
		next.note = c.cursor.lastNote
		return
	}
	c.codeNote(&note, next.confidence)
	if c.IsDecoding() {
		c.notes = append(c.notes, note)
		next.note = int32(len(c.notes))
	}
	c.cursor.lastNote = next.note
}

func (c *columnCoder) codeNote(note *moveNote, confidence confidenceLevel) {
	models := &c.models.note
	note.alternativeCount = c.requireRange("alternative count", 1+c.CodeNumber(&models[0], note.alternativeCount-1), 0, maxAlternatives+1)
	for index := range note.alternativeCount {
		other := &note.alternatives[index]
		other.rule = c.codeRule(models[1:3], other.rule)
		other.trigger = c.codeOptionalPosition(&models[3], other.trigger)
		other.complement = c.codeLevel(&models[4], other.complement, confidence)
	}
	note.hasOrigin = c.codeFlag(&models[5], note.hasOrigin)
	if !note.hasOrigin {
		return
	}
	note.originConfidence = c.codeLevel(&models[6], note.originConfidence, confidence)
	note.alternativeOriginCount = c.requireRange("alternative origin count",
		c.CodeNumber(&models[7], note.alternativeOriginCount), 0, maxAlternatives+1)
	for index := range note.alternativeOriginCount {
		other := &note.alternativeOrigins[index]
		other.rule = c.codeRule(models[8:10], other.rule)
		other.event = c.codeOptionalPosition(&models[10], other.event)
		other.isReply = c.codeFlag(&models[10], other.isReply) && other.event != noEvent
		other.to = c.requireRange("receiver", c.CodeNumber(&models[11], other.to), -1, len(c.library.Model.Deployment.Components))
		other.outcome = c.requireRange("outcome", c.CodeNumber(&models[11], other.outcome), sameAsEvent, len(c.library.Model.Types))
		other.complement = c.codeLevel(&models[4], other.complement, 0)
		c.requireRange("program", other.program, 0, len(c.host.Programs))
	}
}

// codeRule codes a rule relative to the program with which the run starts.
func (c *columnCoder) codeRule(models []entropy.Number, value rule) rule {
	root := c.moves[c.runs[c.cursor.run].moves.start].program
	value.program = c.requireRange("program", root+c.CodeNumber(&models[0], value.program-root), -1, len(c.host.Programs))
	instructionCount := 0
	if value.program >= 0 {
		instructionCount = len(c.host.Programs[value.program].Messages)
	}
	value.instruction = c.requireRange("instruction", c.CodeNumber(&models[1], value.instruction+1)-1, -1, instructionCount)
	return value
}

func (c *columnCoder) codeOptionalPosition(model *entropy.Number, position eventPosition) eventPosition {
	if c.codeFlag(model, position == noEvent) {
		return noEvent
	}
	return c.codePosition(notePosition, position, c.cursor.trigger)
}

func (c *columnCoder) advanceShapes(next *shape) {
	cursor := &c.shapes
	cursor.repeatCount++
	if next.rule != cursor.previous.rule || next.iteration != cursor.previous.iteration {
		cursor.repeatCount = 1
	}
	cursor.previous, cursor.stack[next.depth] = *next, next.rule
	if handler, instruction := next.resolveRule(c.host); next.action == lattice.Transmit && !next.hasEvent {
		hidden := handler.Targets[instruction.Index].Hidden
		index := slices.IndexFunc(hidden, func(receiver *program.Program) bool { return int32(receiver.Component) == next.to })
		if index >= 0 {
			cursor.stack[next.depth+1] = makeRule(hidden[index], nil)
		}
	}
}
