package infer

import (
	"math/rand/v2"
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

// delayClass groups the edges whose delays have one distribution.
type delayClass struct {
	component int
	chain     *delay.Chain
}

func (p *problem) classify(label *lattice.Label) delayClass {
	return delayClass{slices.Index(p.window.Host.Components, label.Program.Component), label.Timing.Chain()}
}

// calibrate fits a condition to the host, from there one to each component, and from there one to each
// frequent class of delays. It reports whether delays are so much longer than assumed that the lattices
// lack candidates. Edges are sampled by their posterior: the best paths alone would understate the spread.
func (p *problem) calibrate() bool {
	var all []*lattice.Timing
	byComponent := make([][]*lattice.Timing, len(p.builder.Conditions))
	byClass := map[delayClass][]*lattice.Timing{}
	mass := float32(0.5)
	for run, labels := range p.labels {
		for edge, posterior := range p.assignment.Lattices[run].Posterior {
			if label := labels[edge]; posterior > 0.01 && label != nil && label.Timing.IsExact() {
				if mass += posterior; mass >= 1 {
					mass--
					class := p.classify(label)
					all, byClass[class] = append(all, &label.Timing), append(byClass[class], &label.Timing)
					byComponent[class.component] = append(byComponent[class.component], &label.Timing)
				}
			}
		}
	}
	if len(all) < minCalibrationSamples {
		return false
	}
	shared := fitCondition(all, delay.Condition{Noise: 3, Overhead: 36 * delay.Microsecond})
	exceeded := false
	for component, samples := range byComponent {
		fitted := fitCondition(samples, shared)
		exceeded = exceeded || fitted.Exceeds(p.builder.Conditions[component])
		p.builder.Conditions[component] = fitted
	}
	conditions := map[delayClass]delay.Condition{}
	for class, samples := range byClass {
		if len(samples) >= int(classSamples) {
			conditions[class] = fitCondition(samples, p.builder.Conditions[class.component])
		}
	}
	p.rescoreTimings(conditions)
	return exceeded
}

var classSamples = tune("CS", 64)

// fitCondition maximizes the likelihood of samples by hill climbing from best.
func fitCondition(samples []*lattice.Timing, best delay.Condition) delay.Condition {
	// A fixed stride could select the same step of every run.
	random := rand.NewPCG(1, 1)
	for index := range min(len(samples), maxCalibrationSamples) {
		other := index + int(random.Uint64()%uint64(len(samples)-index))
		samples[index], samples[other] = samples[other], samples[index]
	}
	samples = samples[:min(len(samples), maxCalibrationSamples)]
	var tried []delay.Condition
	computeScore := func(condition delay.Condition) (total logspace.Score) {
		tried = append(tried, condition)
		for _, sample := range samples {
			total += sample.Score(condition)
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

// rescoreTimings updates the edges for the conditions of their class or component.
func (p *problem) rescoreTimings(conditions map[delayClass]delay.Condition) {
	for run, labels := range p.labels {
		edges := p.assignment.Lattices[run].Edges
		for edge, label := range labels {
			if label != nil && label.Timing.Chain() != nil {
				class := p.classify(label)
				condition, found := conditions[class]
				if !found {
					condition = p.builder.Conditions[class.component]
				}
				score := label.Timing.Score(condition)
				edges[edge].Score += score - label.TimingScore
				label.TimingScore = score
			}
		}
	}
}
