package infer

import (
	"slices"

	"kilntrace/internal/infer/delay"
	"kilntrace/internal/infer/lattice"
	"kilntrace/internal/infer/logspace"
)

const (
	// minCalibrationSamples is the number of delays below which a host's condition stays unknown.
	minCalibrationSamples = 24
	// maxCalibrationSamples bounds the delays to which one condition is fitted.
	maxCalibrationSamples = 128
	// calibrationStepCost is the gain in likelihood that justifies one increment of a condition.
	calibrationStepCost = 2 * logspace.Bit
)

// calibrate fits each component's condition to the delays on the chosen paths. It reports whether they are
// so much longer than assumed that the lattices lack candidates.
func (p *problem) calibrate() bool {
	var all []*lattice.Timing
	byComponent := make([][]*lattice.Timing, len(p.builder.Conditions))
	for label := range p.iterateChosenLabels() {
		if label.Timing.IsExact() {
			component := p.findComponent(label)
			all, byComponent[component] = append(all, &label.Timing), append(byComponent[component], &label.Timing)
		}
	}
	if len(all) < minCalibrationSamples {
		return false
	}
	shared := fitCondition(all, delay.Condition{Noise: 2, Overhead: 24 * delay.Microsecond})
	exceeded := false
	for component, samples := range byComponent {
		fitted := fitCondition(samples, shared)
		exceeded = exceeded || fitted.Exceeds(p.builder.Conditions[component])
		p.builder.Conditions[component] = fitted
	}
	return exceeded
}

func (p *problem) findComponent(label *lattice.Label) int {
	return slices.Index(p.window.Host.Components, label.Program.Component)
}

// fitCondition maximizes the likelihood of samples by hill climbing from best.
func fitCondition(samples []*lattice.Timing, best delay.Condition) delay.Condition {
	stride := len(samples)/maxCalibrationSamples + 1
	var tried []delay.Condition
	computeScore := func(condition delay.Condition) (total logspace.Score) {
		tried = append(tried, condition)
		for index := 0; index < len(samples); index += stride {
			total += samples[index].Score(condition)
		}
		return total
	}
	bestScore := computeScore(best)
	for {
		start, threshold := best, bestScore+calibrationStepCost
		for _, neighbor := range start.Neighbors() {
			if slices.Contains(tried, neighbor) {
				continue
			}
			if score := computeScore(neighbor); score > max(bestScore, threshold) {
				best, bestScore = neighbor, score
			}
		}
		if best == start {
			return best
		}
	}
}

// rescoreTimings updates the edges for the current conditions.
func (p *problem) rescoreTimings() {
	for run, labels := range p.labels {
		edges := p.assignment.Lattices[run].Edges
		for edge, label := range labels {
			if label != nil && label.Timing != (lattice.Timing{}) {
				score := label.Timing.Score(p.builder.Conditions[p.findComponent(label)])
				edges[edge].Score += score - label.TimingScore
				label.TimingScore = score
			}
		}
	}
}
