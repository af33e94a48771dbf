package infer

import (
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Solution is the result of solving one tile. It is immutable. It alone decides to which run each event
// of its tile belongs, so that no event can be in two runs.
//
// It holds the encoded decisions and decodes them on first use, so a computed and a stored solution cannot differ.
type Solution struct {
	library *program.Library
	host    deployment.HostIndex
	tile    timeline.Tile
	events  []wire.Event
	data    []byte

	// checkedCount and unexplainedCount are the results of CountUnexplained.
	checkedCount, unexplainedCount int

	header  *decisions // without runs
	once    sync.Once
	decoded *decisions
	err     error
}

// EncodeSolution returns the stored form of a solution, which the caller must not modify. It is valid for as long
// as the model and the observations that the solver read stay the same.
func (s *Solver) EncodeSolution(solution *Solution) []byte { return solution.data }

// DecodeSolution is the inverse of EncodeSolution. events are those of the tile; the result refers to them and to data.
// It checks only the header of data. If the rest does not fit events, FindRun fails with ErrInvalidDecisions.
func (s *Solver) DecodeSolution(host deployment.HostIndex, tile timeline.Tile, events []wire.Event, data []byte) (*Solution, error) {
	solution := &Solution{library: s.library, host: host, tile: tile, events: events, data: data}
	header, err := decodeHeader(solution)
	if err != nil {
		return nil, solution.describeError(err)
	}
	solution.header = header
	return solution, nil
}

// ErrInvalidDecisions is wrapped by the error of data that is no encoded solution of the given events.
var ErrInvalidDecisions = errors.New("invalid decisions")

func (s *Solution) describeError(err error) error {
	return fmt.Errorf("%w of host %d, tile %d: %w", ErrInvalidDecisions, s.host, s.tile, err)
}

// CountUnexplained returns the captured calls and events of the tile, and those of them that no rule explains.
// Both are 0 for a decoded solution.
func (s *Solution) CountUnexplained() (checkedCount, unexplainedCount int) {
	return s.checkedCount, s.unexplainedCount
}

// Size returns the approximate memory use in bytes of the decoded solution, without the events.
func (s *Solution) Size() int {
	const movesPerEvent = 1
	return int(unsafe.Sizeof(*s)) + len(s.data) + len(s.events)*(8+movesPerEvent*int(unsafe.Sizeof(storedMove{})))
}

func (s *Solution) getDecisions() (*decisions, error) {
	s.once.Do(func() {
		s.decoded, s.err = decodeDecisions(s)
		if s.err != nil {
			s.err = s.describeError(s.err)
		}
	})
	return s.decoded, s.err
}

// getDecisionsFor returns decisions that have the owner of the event at index, if there is one. For most quiet runs the
// header shows that there is none, so the runs of the tile are not decoded.
func (s *Solution) getDecisionsFor(index int) (*decisions, error) {
	if h := s.header; h != nil && index >= 0 && h.isQuietTrigger(index) && h.quietParts&h.getQuietPart(index) == 0 {
		return h, nil
	}
	return s.getDecisions()
}

// decisionHeader is the part of the decisions of a tile that precedes its runs.
type decisionHeader struct {
	host   *program.Host
	tile   timeline.Tile
	events []wire.Event
	// isTruncated: some run has no path, and the beam cut some lattice.
	isTruncated bool
	// lacksStep: so many messages of one stream are in no run that the model probably lacks a step which sends them.
	lacksStep bool
	// quietParts has a bit for each of quietPartCount equal parts of events. It is set if the part holds the trigger of a
	// stored run whose handler is quiet.
	quietParts uint64
	// unavailable holds the components of the host that refused or aborted a call in the tile, sorted.
	unavailable []deployment.ComponentIndex
}

const quietPartCount = 32

func (h *decisionHeader) getQuietPart(index int) uint64 {
	return 1 << (index * quietPartCount / len(h.events))
}

func (h *decisionHeader) isQuietTrigger(index int) bool {
	return findQuietProgram(h.host, &h.events[index]) != nil
}

// decisions holds the partial runs of a tile without pointers to other tiles. column.go defines their encoding.
type decisions struct {
	decisionHeader
	// runs is in the order of the first events.
	runs        []storedRun
	moves       []storedMove
	notes       []moveNote
	resumptions []tileRange
	// owners holds 1 + the run of each trigger, call and event of the tile, or 0.
	owners []int32
	// partners is lattice.Pairing.Partners of the tile.
	partners []int32
}

func (d *decisions) reset(host *program.Host, tile timeline.Tile, events []wire.Event) {
	*d = decisions{
		decisionHeader: decisionHeader{host: host, tile: tile, events: events},
		runs:           d.runs[:0],
		moves:          d.moves[:0],
		notes:          d.notes[:0],
		resumptions:    d.resumptions[:0],
		owners:         d.owners[:0],
		partners:       nil,
	}
}

// findQuietParts returns the value of d.quietParts for d.moves.
func (d *decisions) findQuietParts() (parts uint64) {
	for i := range d.moves {
		move := &d.moves[i]
		if index := int(move.event.index); move.action == lattice.Start && move.event.offset == 0 && index >= 0 && d.isQuietTrigger(index) {
			parts |= d.getQuietPart(index)
		}
	}
	return parts
}

// span is a range of indexes, from start to before end.
type span struct{ start, end int32 }

// tileRange holds the offsets of two tiles, and stands for those from first to last.
type tileRange struct{ first, last int32 }

// maxTileOffset bounds the distance of a tile that decisions refer to.
const maxTileOffset = 1 << 12

// eventPosition locates an event by the offset of its tile and its index in that tile.
type eventPosition struct{ offset, index int32 }

var (
	noEvent = eventPosition{0, -1}
	// ownReply stands for the reply to the run's trigger.
	ownReply = eventPosition{0, -2}
)

// storedRun is the stored form of a partialRun.
type storedRun struct {
	moves span
	// resumptions holds later ranges in which the run may continue.
	resumptions span
	// link is an event of the run in an earlier tile, or noEvent if the run starts in this one.
	link                            eventPosition
	pathConfidence, eventConfidence confidenceLevel
	// mayHaveUnsent: a probable path of the run has an unsent message, so the end of a block can add to it.
	mayHaveUnsent bool
	// unmodeledCall is 1 + the index of a failed call that the run has sent outside its rule, or 0.
	unmodeledCall int32
}

// storedMove is the stored form of a move. Pairing identifies replies, so they have no position.
type storedMove struct {
	shape
	confidence confidenceLevel
	event      eventPosition
	note       int32 // 1 + the index into decisions.notes, or 0
}

// shape is the part of a move that repeats from run to run.
type shape struct {
	rule
	to, outcome            int32 // may be sameAsEvent
	action                 lattice.Action
	depth, iteration       uint8
	hasEvent, failsByValue bool
	reply                  replyState
}

// sameAsEvent is the receiver of the move's event, or the type of its reply.
const sameAsEvent = -5

// replyState says what the solver saw of the reply to a call.
type replyState uint8

const (
	noReply replyState = iota
	capturedReply
	lostReply
)

// rule holds an index into Host.Programs and one into Handler.Messages. -1 is none.
type rule struct{ program, instruction int32 }

func makeRule(handler *program.Program, instruction *program.Instruction) rule {
	result := rule{-1, -1}
	if handler != nil {
		result.program = int32(handler.Index)
	}
	if instruction != nil {
		result.instruction = int32(instruction.Index)
	}
	return result
}

func (r rule) resolveRule(host *program.Host) (handler *program.Program, instruction *program.Instruction) {
	if r.program >= 0 {
		handler = host.Programs[r.program]
	}
	if r.instruction >= 0 {
		instruction = handler.Messages[r.instruction]
	}
	return handler, instruction
}

// moveNote holds what only uncertain moves and failures have.
type moveNote struct {
	alternatives                             [maxAlternatives]storedAlternative
	alternativeOrigins                       [maxAlternatives]storedOrigin
	alternativeCount, alternativeOriginCount int32
	hasOrigin                                bool
	originConfidence                         confidenceLevel
}

// storedAlternative and storedOrigin hold the complement of their probability.
type storedAlternative struct {
	rule
	trigger    eventPosition
	complement confidenceLevel
}

type storedOrigin struct {
	rule
	event       eventPosition
	to, outcome int32
	isReply     bool
	complement  confidenceLevel
}

// confidenceLevel is an index into confidenceLevels.
type confidenceLevel uint8

// confidenceLevels lists the confidences that are stored. They are densest around 0.99, from which an answer counts
// as certain, and include every constant that caps a confidence.
var confidenceLevels = [...]float32{
	1, 0.9998, 0.9994, 0.9985, 0.997, 0.995, 0.992, 0.988, 0.98, 0.97, 0.95, 0.93, 0.9, 0.85, 0.8, 0.75, 0.7, 0.65, 0.6, 0.55,
	0.5, 0.45, 0.4, 0.33, 0.25, 0.18, 0.1, 0.05, 0.02, 0.005,
}

// roundConfidence returns the nearest level.
func roundConfidence(confidence float32) confidenceLevel {
	level := 0
	for level+1 < len(confidenceLevels) && 2*confidence < confidenceLevels[level]+confidenceLevels[level+1] {
		level++
	}
	return confidenceLevel(level)
}
