package delay

import (
	"slices"

	"kilntrace/internal/engine/infer/logspace"
)

// MinDensity, per tick, allows for a stall that no delay distribution explains.
const MinDensity = 1e-11

// fitStepCost is the gain in likelihood that justifies one increment of a condition.
const fitStepCost = 2 * logspace.Bit

// Sample is an exact measurement of a chain.
type Sample struct {
	Chain *Chain
	Delay Ticks
}

// Fit maximizes the likelihood of samples by hill climbing from best.
func Fit(samples []Sample, best Condition) Condition {
	if len(samples) == 0 {
		return best
	}
	var storage [64]Condition
	tried, bestScore := append(storage[:0], best), scoreSamples(samples, best)
	for {
		start, threshold := best, bestScore+fitStepCost
		for neighbor := range start.iterateNeighbors {
			if slices.Contains(tried, neighbor) {
				continue
			}
			tried = append(tried, neighbor)
			if score := scoreSamples(samples, neighbor); score > max(bestScore, threshold) {
				best, bestScore = neighbor, score
			}
		}
		if best == start {
			return best
		}
	}
}

// scoreSamples returns the log likelihood of samples. It takes one logarithm for each group, whose product cannot
// underflow.
func scoreSamples(samples []Sample, condition Condition) (total logspace.Score) {
	const groupSize = 16
	speed := condition.getSpeed()
	for group := range slices.Chunk(samples, groupSize) {
		product := 1.0
		for _, sample := range group {
			product *= float64(sample.Chain.findCurve(condition, speed).findExactDensity(sample.Delay)) + MinDensity
		}
		total += logspace.Log(product)
	}
	return total
}
