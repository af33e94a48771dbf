package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

type status uint8

const (
	running status = iota
	returned
	// suspended: the thread waits for something beyond the horizon.
	suspended
)

// registers is the state of one activation.
type registers struct {
	clock clock
	variables
}

// variables holds the registers that compare exactly.
type variables struct {
	slots    [program.SlotCount]token
	previous wire.TypeIndex
	// forkFailure is the earliest failure outcome within the outermost fork, or program.NoMessage.
	forkFailure     wire.TypeIndex
	forkFailureTime delay.Ticks
	// lead is 1 + the first message of the previous parallel branch, if that was captured; 0 is none.
	lead            int32
	caller, fork    int32 // indexes into Builder.callers and Builder.forks; 0 is none
	status          status
	failed, replied bool
	// hasUnprofiledFailure: the activation has taken in a failure whose handling its rule lacks.
	hasUnprofiledFailure bool
	// bounded: the run's own reply is visible and must follow whatever this thread does next.
	bounded bool
	// sentBurst: one edge has sent the current fanout to all its remote peers.
	sentBurst bool
	// hasUnawaitedCall: a call of the current fanout outlasts the run's reply, so another must fail.
	hasUnawaitedCall bool
	// isDeferred: the thread waits in a queue before its next message.
	isDeferred  bool
	matchedCase int32 // 1 + the first case that the outcomes of the current call match; 0 is none
}

// configuration is everything that the future of a run depends on. Equal configurations merge.
type configuration struct {
	registers
	usedHash uint32 // of state.used
	// awaited is 1 + the event that a timer's run must consume first; 0 once it has.
	awaited int32
}

// state is a configuration at a node of the lattice.
type state struct {
	configuration
	used usedSet
	// droppedEnd is 1 + the highest event that a path to the state has dropped from used for its time; 0 is none.
	droppedEnd int32
	node       int32
	// lastLabel is the highest index into Builder.labels on a path to the state.
	lastLabel int32
	// hasHiddenFailure: the best path to the state has a hidden failure or timeout.
	hasHiddenFailure bool
	// hasAssumedTimeout: that path has a timeout that the model lacks. hasWaited: it has that or a stall.
	hasAssumedTimeout, hasWaited bool
	// stalledComponent is 1 + the Program.ComponentPosition of its latest stall; 0 is none.
	stalledComponent int32
	// isRetrying: its next message on the wire repeats a call. sentEnd is 1 + the highest event that a path to the state has sent, and
	// retriedEnd was its value at the latest retry.
	isRetrying          bool
	sentEnd, retriedEnd int32
	// pending and bias accumulate since node, for the next edge.
	pending, bias logspace.Score
	// score is that of the best path to the state, with biases.
	score logspace.Score
}

func (s *state) addScore(score logspace.Score) {
	s.pending += score
	s.score += score
}

// addBias changes the score that the beam sees, but not the lattice's.
func (s *state) addBias(bias logspace.Score) {
	s.bias += bias
	s.score += bias
}

// findExcess returns by how much the best entry of b.ranking outscores the best of the states that it
// extends. The beam discounts that: otherwise a path that takes other runs' events, each of which it explains
// better than chance, would displace the true path with fewer events.
func (b *Builder) findExcess(states []state) logspace.Score {
	before, after := logspace.Impossible, logspace.Impossible
	for index := range states {
		before = max(before, states[index].score)
	}
	for _, entry := range b.ranking {
		after = max(after, entry.score)
	}
	return max(after-before, 0)
}

// mergePath accounts for the path of other, which has merged into s.
func (s *state) mergePath(other *state) {
	s.lastLabel = max(s.lastLabel, other.lastLabel)
	s.droppedEnd = max(s.droppedEnd, other.droppedEnd)
	s.sentEnd, s.retriedEnd = max(s.sentEnd, other.sentEnd), max(s.retriedEnd, other.retriedEnd)
	if other.score > s.score {
		s.score, s.hasHiddenFailure, s.hasAssumedTimeout = other.score, other.hasHiddenFailure, other.hasAssumedTimeout
		s.hasWaited, s.stalledComponent = other.hasWaited, other.stalledComponent
	}
}

func (s *state) hasConfiguration(other *state) bool {
	return s.usedHash == other.usedHash && s.awaited == other.awaited && s.registers.isSimilarTo(&other.registers)
}

// computeHash is equal for registers that resemble each other.
func (r *registers) computeHash() uint32 {
	hash := r.clock.computeHash() + uint32(r.fork)<<20 + uint32(r.caller)<<10 + uint32(r.previous)
	hash += uint32(r.forkFailureTime)*0xc2b2ae35 + uint32(r.lead)<<14 + uint32(r.status)<<30
	// The first variables of each scope are the most used.
	return hash + uint32(r.slots[0]+r.slots[1]+r.slots[program.LocalSlots]+r.slots[program.LocalSlots+1]+r.slots[program.LocalSlots+2])<<4
}

func (r *registers) isSimilarTo(other *registers) bool {
	return r.fork == other.fork && r.caller == other.caller && r.clock.isSimilarTo(&other.clock) && r.variables == other.variables
}

// stratumCount is the number of groups of states that the beam prunes separately.
const stratumCount = 13

var noScores = [stratumCount]logspace.Score(slices.Repeat([]logspace.Score{logspace.Impossible}, stratumCount))

// saveCaller returns the index of saved among the callers from mark on, appending it if it is absent.
func (b *Builder) saveCaller(mark int, saved *registers) int32 {
	hash := saved.computeHash()
	for index := b.callerHashes.findHash(hash, mark); index >= 0; index = b.callerHashes.findHash(hash, index+1) {
		if b.callers[index].isSimilarTo(saved) {
			return int32(index)
		}
	}
	b.callerHashes.add(hash)
	b.callers = extendSlice(b.callers)
	b.callers[len(b.callers)-1] = *saved
	return int32(len(b.callers) - 1)
}
