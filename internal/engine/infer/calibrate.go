package infer

import (
	"math/rand/v2"
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
)

const (
	// minCalibrationSamples is the number of delays below which a host's condition stays unknown.
	minCalibrationSamples = 24
	// minClassSamples is the number of delays from which a class gets a condition of its own.
	minClassSamples = 64
	// maxCalibrationSamples bounds the delays to which one condition is fitted.
	maxCalibrationSamples = 96
	// calibrationStepCost is the gain in likelihood that justifies one increment of a condition.
	calibrationStepCost = 2 * logspace.Bit
)

// delayClass groups the edges of one component that have the same chain of delays.
type delayClass struct {
	component int
	chain     *delay.Chain
}

// sample is a delay on a probable edge.
type sample struct {
	timing *lattice.Timing
	delayClass
	interval int
}

func (p *problem) classifyDelay(label *lattice.Label) sample {
	class := delayClass{label.Program.ComponentPosition, label.Timing.Chain()}
	return sample{&label.Timing, class, lattice.FindInterval(p.window.Events[label.Event].Time - label.Timing.Delay())}
}

// drawSamples selects edges in proportion to their posterior: the best paths alone would understate the spread.
func (p *problem) drawSamples() []sample {
	var samples []sample
	mass := float32(0.5)
	for run, labels := range p.labels {
		for edge, posterior := range p.assignment.Lattices[run].Posterior {
			if label := labels[edge]; posterior > 0.01 && label != nil && label.Timing.IsExact() {
				if mass += posterior; mass >= 1 {
					mass--
					samples = append(samples, p.classifyDelay(label))
				}
			}
		}
	}
	// Any prefix of a group is then a fair sample of it.
	random := rand.NewPCG(1, 1)
	for index := range samples {
		other := random.Uint64() % uint64(index+1)
		samples[index], samples[other] = samples[other], samples[index]
	}
	return samples
}

func groupSamples[K comparable](samples []sample, key func(sample) K) map[K][]sample {
	groups := map[K][]sample{}
	for _, next := range samples {
		groups[key(next)] = append(groups[key(next)], next)
	}
	return groups
}

// calibrateDelays fits a condition to the host, from there one to each component, and from there one to each
// congested interval and each frequent class of delays. It reports whether a component's delays are so much
// longer than assumed that the lattices lack candidates.
func (p *problem) calibrateDelays() bool {
	samples := p.drawSamples()
	if len(samples) < minCalibrationSamples {
		return false
	}
	conditions, exceeded := p.conditions, false
	shared := fitCondition(samples, delay.Condition{Noise: 3, Overhead: 36 * delay.Microsecond})
	baseline, byClass := make([]delay.Condition, len(conditions)), map[delayClass]delay.Condition{}
	byComponent := groupSamples(samples, func(s sample) int { return s.component })
	for component := range conditions {
		baseline[component] = fitCondition(byComponent[component], shared)
		exceeded = exceeded || baseline[component].Exceeds(conditions[component][lattice.IntervalCount-1])
		conditions[component : component+1].Fill(baseline[component])
		for interval, group := range groupSamples(byComponent[component], func(s sample) int { return s.interval }) {
			if !p.solver.library.Disabled[program.Queueing] && isCongested(group, baseline[component]) {
				conditions[component][interval] = fitCondition(group, baseline[component])
			}
		}
	}
	for class, group := range groupSamples(samples, func(s sample) delayClass { return s.delayClass }) {
		if len(group) >= minClassSamples {
			byClass[class] = fitCondition(group, baseline[class.component])
		}
	}
	p.rescoreTimings(func(at sample) delay.Condition {
		local := conditions[at.component][at.interval]
		if fitted, found := byClass[at.delayClass]; found && local == baseline[at.component] {
			return fitted
		}
		return local
	})
	return exceeded
}

// isCongested reports whether a third of the samples, and at least 3, are among the longest tenth.
func isCongested(samples []sample, baseline delay.Condition) bool {
	count := 0
	for _, next := range samples {
		if next.chain.Curve(baseline).Survival(next.timing.Delay()) < 0.1 {
			count++
		}
	}
	return count >= max(3, len(samples)/3)
}

// fitCondition maximizes the likelihood of samples by hill climbing from best.
func fitCondition(samples []sample, best delay.Condition) delay.Condition {
	samples = samples[:min(len(samples), maxCalibrationSamples)]
	var tried []delay.Condition
	computeScore := func(condition delay.Condition) (total logspace.Score) {
		tried = append(tried, condition)
		for _, next := range samples {
			total += next.timing.Score(condition)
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

// rescoreTimings updates the edges for new conditions.
func (p *problem) rescoreTimings(findCondition func(sample) delay.Condition) {
	for run, labels := range p.labels {
		edges := p.assignment.Lattices[run].Edges
		for edge, label := range labels {
			if label != nil && label.Timing.Chain() != nil {
				score := label.Timing.Score(findCondition(p.classifyDelay(label)))
				edges[edge].Score += score - label.TimingScore
				label.TimingScore = score
			}
		}
	}
}
