package delay

import (
	"slices"

	"kilntrace/internal/engine/infer/logspace"
)

// MinDensity, per tick, allows for a stall that no delay distribution explains.
const MinDensity = 1e-11

const (
	// fitStepCost is the gain in likelihood that justifies one increment of a condition.
	fitStepCost = 2 * logspace.Bit
	// screeningMargin is by how much a condition may be worse on the first screenedSampleCount samples.
	screeningMargin     = logspace.Bit
	screenedSampleCount = 32
)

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
	// A neighbor that is clearly worse on the first samples is not scored on the rest.
	head := samples[:min(len(samples), screenedSampleCount)]
	tail := samples[min(len(samples), screenedSampleCount):]
	var storage [64]Condition
	tried := append(storage[:0], best)
	bestHeadScore := scoreSamples(head, best)
	bestScore := bestHeadScore + scoreSamples(tail, best)
	for {
		start := best
		threshold := bestScore + fitStepCost
		headThreshold := bestHeadScore - screeningMargin
		for neighbor := range start.iterateNeighbors {
			if slices.Contains(tried, neighbor) {
				continue
			}
			tried = append(tried, neighbor)
			headScore := scoreSamples(head, neighbor)
			if headScore < headThreshold {
				continue
			}
			if score := headScore + scoreSamples(tail, neighbor); score > max(bestScore, threshold) {
				best = neighbor
				bestScore = score
				bestHeadScore = headScore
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
	for ; len(samples) > 0; samples = samples[min(groupSize, len(samples)):] {
		product := 1.0
		group := samples[:min(groupSize, len(samples))]
		for index := range group {
			sample := &group[index]
			curve := Curve{sample.Chain.tables[condition.Noise].Load(), speed, condition.Overhead & sample.Chain.overheadMask}
			if curve.table == nil {
				curve = sample.Chain.Curve(condition)
			}
			product *= float64(curve.findExactDensity(sample.Delay)) + MinDensity
		}
		total += logspace.Log(product)
	}
	return total
}
