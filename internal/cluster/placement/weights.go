package placement

import "math"

// Weights holds, by id, the odds that a member is one of the holders of a slot. nil gives all the same.
type Weights map[string]float64

// MaxEqualRatio is the factor by which two capacities may differ and count as equal.
const MaxEqualRatio = 1.1

// NewWeights returns the Weights under which each member takes copies in proportion to its capacity, as far as one copy of every
// segment allows. It returns nil if capacities, by id, are about equal.
func NewWeights(capacities map[string]int64) Weights {
	smallest, largest := int64(math.MaxInt64), int64(0)
	for _, capacity := range capacities {
		smallest, largest = min(smallest, capacity), max(largest, capacity)
	}
	if len(capacities) <= CopyCount || float64(largest) <= MaxEqualRatio*float64(smallest) {
		return nil
	}
	// A member whose share exceeds one copy is certain to be a holder, and the others divide the rest.
	const certainOdds = 1e6
	weights := Weights{}
	for certainCount := -1; certainCount < len(weights); {
		certainCount = len(weights)
		total := int64(0)
		for id, capacity := range capacities {
			if weights[id] == 0 {
				total += capacity
			}
		}
		shares := Weights{}
		for id, capacity := range capacities {
			if share := float64(CopyCount-certainCount) * float64(capacity) / float64(total); weights[id] == 0 && share >= 1 {
				weights[id] = certainOdds
			} else if weights[id] == 0 {
				shares[id] = share
			}
		}
		if len(weights) == certainCount {
			for id, share := range shares {
				weights[id] = share / (1 - share)
			}
			break
		}
	}
	return weights
}

// getScore returns the score of the member with the given id, whose hash for a slot is hash. Taking the highest is Pareto
// sampling, which keeps the order of the hashes if all weights are equal.
func (w Weights) getScore(id string, hash uint64) uint64 {
	if w == nil {
		return hash
	}
	return math.Float64bits(w[id] * float64(hash) / (1 + float64(^hash))) // positive numbers are ordered like their bits
}
