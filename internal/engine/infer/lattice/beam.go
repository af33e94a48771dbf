package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
)

// findStratum separates states whose scores are not comparable: those that have ended from those that
// still collect events, and failed ones, which the run's reply may yet confirm, from the rest. So does a wait that the model lacks.
func (b *Builder) findStratum(s *state) int {
	switch {
	case s.hasWaited && s.status == running && s.previous == program.Timeout:
		return 12
	case s.hasWaited:
		return 9 + int(s.status)
	case !b.mayFail:
	case s.hasHiddenFailure:
		return 6 + int(s.status)
	case s.failed || s.forkFailure != program.NoMessage:
		return 3 + int(s.status)
	}
	return int(s.status)
}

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
	if len(b.ranking) <= 1 || len(b.ranking) <= width && b.isWithinMargin() {
		return b.ranking
	}
	best := noScores
	for _, entry := range b.ranking {
		best[entry.stratum] = max(best[entry.stratum], entry.score)
	}
	count := 0
	for _, entry := range b.ranking {
		if entry.score >= best[entry.stratum]-b.Beam.Margin {
			b.ranking[count] = entry
			count++
		}
	}
	b.ranking = b.ranking[:count]
	if count > width {
		b.cutRanking(width, &best)
	}
	return b.ranking
}

// isWithinMargin reports whether the margin keeps every entry of b.ranking, whatever their strata.
func (b *Builder) isWithinMargin() bool {
	lowest, highest := b.ranking[0].score, b.ranking[0].score
	for _, entry := range b.ranking[1:] {
		lowest, highest = min(lowest, entry.score), max(highest, entry.score)
	}
	return lowest >= highest-b.Beam.Margin
}

// cutRanking is the part of applyBeam that enforces the width.
func (b *Builder) cutRanking(width int, best *[stratumCount]logspace.Score) {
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
	// The ranking keeps the order of states, so they can be compacted in place.
	count, firstNewNode := 0, b.nodeCount
	for _, entry := range b.applyBeam(b.Beam.Width) {
		s := &states[entry.index]
		equivalent := b.findEquivalentState(states[:count], s)
		if equivalent == nil {
			if count != int(entry.index) {
				states[count] = *s
			}
			count++
			continue
		}
		if equivalent.node < firstNewNode {
			b.advanceState(equivalent, assign.None, noLabel)
		}
		b.addStateEdge(s, equivalent.node, assign.None, noLabel)
		equivalent.mergePath(s)
	}
	return states[:count]
}

// findEquivalentState returns the state with the configuration of s, or nil, in which case the caller must append s.
// b.hashes is parallel to states.
func (b *Builder) findEquivalentState(states []state, s *state) *state {
	if len(states) == 0 {
		return nil // most lists have one state, so its hash is computed only when the second arrives
	}
	if len(states) == 1 || len(states) != len(b.hashes.hashes) {
		b.hashes.reset()
		for index := range states {
			b.hashes.add(states[index].computeHash() + states[index].usedHash)
		}
	}
	hash := s.computeHash() + s.usedHash
	for index := b.hashes.findHash(hash, 0); index >= 0; index = b.hashes.findHash(hash, index+1) {
		if states[index].hasConfiguration(s) {
			return &states[index]
		}
	}
	b.hashes.add(hash)
	return nil
}
