package lattice

import (
	"slices"

	"kilntrace/internal/infer/assign"
	"kilntrace/internal/infer/delay"
	"kilntrace/internal/infer/logspace"
	"kilntrace/internal/infer/program"
	"kilntrace/internal/wire"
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
	caller, fork    int32 // indexes into Builder.callers and Builder.forks; 0 is none
	status          status
	failed, replied bool
	// bounded: the run's own reply is visible and must follow whatever this thread does next.
	bounded bool
	// sentBurst: one edge has sent the current fanout to all its remote peers.
	sentBurst   bool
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
	node int32
	// hasHiddenFailure: the best path to the state has a hidden failure or timeout.
	hasHiddenFailure bool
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
// better than chance, would push out the true path with fewer events.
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
	if other.score > s.score {
		s.score, s.hasHiddenFailure = other.score, other.hasHiddenFailure
	}
}

func (s *state) hasConfiguration(other *state) bool {
	return s.usedHash == other.usedHash && s.awaited == other.awaited && s.registers.isSimilarTo(&other.registers)
}

// computeHash is equal for registers that resemble each other.
func (r *registers) computeHash() uint32 {
	hash := uint32(r.clock[0].anchor)*0x9e3779b1 + uint32(r.clock[1].anchor)*0x85ebca6b + uint32(r.fork)<<20 + uint32(r.caller)<<10 + uint32(r.previous)
	for _, value := range &r.slots {
		hash += uint32(value) << 4
	}
	return hash
}

func (r *registers) isSimilarTo(other *registers) bool {
	return r.fork == other.fork && r.caller == other.caller && r.clock.isSimilarTo(&other.clock) && r.variables == other.variables
}

// stratumCount is the number of groups of states that the beam prunes separately.
const stratumCount = 9

// findStratum separates states whose scores are not comparable: those that have ended from those that
// still collect events, and failed ones, which the run's reply may yet confirm, from the rest.
func (b *Builder) findStratum(s *state) int {
	switch {
	case !b.mayFail:
	case s.hasHiddenFailure:
		return 6 + int(s.status)
	case s.failed || s.forkFailure != program.NoMessage:
		return 3 + int(s.status)
	}
	return int(s.status)
}

// failureMargin is added to the beam's margin where a rare branch may lead to an observed failure.
const failureMargin = 12 * logspace.Bit

var noScores = [stratumCount]logspace.Score(slices.Repeat([]logspace.Score{logspace.Impossible}, stratumCount))

func (b *Builder) findStratumBests(states []state) [stratumCount]logspace.Score {
	best := noScores
	for index := range states {
		stratum := b.findStratum(&states[index])
		best[stratum] = max(best[stratum], states[index].score)
	}
	return best
}

// ranked is the score of the item at an index.
type ranked struct {
	score   logspace.Score
	index   int32
	stratum int32
}

// applyBeam reduces b.ranking to the best entries of each stratum, at most width, and returns it. It selects
// by a histogram of scores, keeps the order, and raises b.thresholds to the lowest scores kept.
func (b *Builder) applyBeam(width int) []ranked {
	best := noScores
	for _, entry := range b.ranking {
		best[entry.stratum] = max(best[entry.stratum], entry.score)
	}
	b.ranking = slices.DeleteFunc(b.ranking, func(entry ranked) bool { return entry.score < best[entry.stratum]-b.Beam.Margin })
	if len(b.ranking) <= width {
		return b.ranking
	}
	const binCount, binWidth = 128, logspace.Bit / 4
	findBin := func(entry ranked) int { return min(int((best[entry.stratum]-entry.score)/binWidth), binCount-1) }
	var quotas [stratumCount][binCount]int16
	for _, entry := range b.ranking {
		quota := &quotas[entry.stratum][findBin(entry)]
		*quota = min(*quota+1, int16(width)+1)
	}
	for stratum := range quotas {
		remaining := int16(width)
		for bin := 0; bin < binCount && best[stratum].IsPossible(); bin++ {
			if quotas[stratum][bin] > remaining {
				quotas[stratum][bin], b.isCut = remaining, true
				b.thresholds[stratum] = max(b.thresholds[stratum], best[stratum]-logspace.Score(bin)*binWidth)
			}
			remaining -= quotas[stratum][bin]
		}
	}
	b.ranking = slices.DeleteFunc(b.ranking, func(entry ranked) bool {
		quota := &quotas[entry.stratum][findBin(entry)]
		*quota = max(*quota-1, -1)
		return *quota < 0
	})
	return b.ranking
}

// mergeStates prunes states to the beam and joins equal configurations at one node. It consumes states.
func (b *Builder) mergeStates(states []state) []state {
	if len(states) < 2 {
		return states
	}
	b.ranking = b.ranking[:0]
	for index := range states {
		b.ranking = append(b.ranking, ranked{states[index].score, int32(index), int32(b.findStratum(&states[index]))})
	}
	merged, firstNewNode := b.allocateStates(), b.nodeCount
	for _, entry := range b.applyBeam(b.Beam.Width) {
		s := &states[entry.index]
		equivalent := b.findEquivalentState(merged, s)
		if equivalent == nil {
			merged = append(merged, *s)
			continue
		}
		if equivalent.node < firstNewNode {
			b.advanceState(equivalent, assign.None, noLabel)
		}
		b.addStateEdge(s, equivalent.node, assign.None, noLabel)
		equivalent.mergePath(s)
	}
	b.releaseStates(states)
	return merged
}

// findEquivalentState returns the state with the configuration of s, or nil, in which case the caller must append s.
// b.hashes is parallel to states.
func (b *Builder) findEquivalentState(states []state, s *state) *state {
	hash := s.computeHash() + s.usedHash
	for index, other := range b.hashes[:len(states)] {
		if other == hash && states[index].hasConfiguration(s) {
			return &states[index]
		}
	}
	b.hashes = append(b.hashes[:len(states)], hash)
	return nil
}

// allocateStates returns an empty list of states. releaseStates makes a list available again.
func (b *Builder) allocateStates() []state {
	if len(b.freeLists) == 0 {
		return make([]state, 0, 16)
	}
	list := b.freeLists[len(b.freeLists)-1]
	b.freeLists = b.freeLists[:len(b.freeLists)-1]
	return list[:0]
}

func (b *Builder) releaseStates(list []state) { b.freeLists = append(b.freeLists, list) }

// concatenateStates appends more to states and releases more. states may be nil.
func (b *Builder) concatenateStates(states, more []state) []state {
	if states == nil {
		return more
	}
	if len(states) == 0 {
		states, more = more, states
	}
	states = append(states, more...)
	b.releaseStates(more)
	return states
}

// extractStates moves the states that satisfy predicate to extracted, which may be nil.
func (b *Builder) extractStates(states, extracted []state, predicate func(*state) bool) (remaining, result []state) {
	count := 0
	for index := range states {
		if predicate(&states[index]) {
			if extracted == nil {
				extracted = b.allocateStates()
			}
			extracted = append(extracted, states[index])
			continue
		}
		if count != index {
			states[count] = states[index]
		}
		count++
	}
	return states[:count], extracted
}

// saveCaller returns the index of saved among the callers from mark on, appending it if it is absent.
func (b *Builder) saveCaller(mark int, saved *registers) int32 {
	hash := saved.computeHash()
	for offset, other := range b.callerHashes[mark:] {
		if other == hash && b.callers[mark+offset].isSimilarTo(saved) {
			return int32(mark + offset)
		}
	}
	b.callers, b.callerHashes = append(b.callers, *saved), append(b.callerHashes, hash)
	return int32(len(b.callers) - 1)
}
