package infer

import (
	"math/rand/v2"
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
)

// initialCondition is that of a lightly loaded host, from which the fit starts.
var initialCondition = delay.Condition{Noise: 3, Overhead: 36 * delay.Microsecond}

// delayClass groups the edges of one component that have the same chain of delays.
type delayClass struct {
	component int
	chain     *delay.Chain
}

// sample is a delay on a probable edge.
type sample struct {
	delay.Sample
	component, interval  int32
	isFailure, isOverdue bool
}

// calibration is the memory of calibrateDelays.
type calibration struct {
	samples   []sample
	selected  []delay.Sample
	baselines []delay.Condition // by component
	classes   []classCondition
	// isSlowed holds, by component, whether its baseline exceeds the condition under which the lattices were built.
	isSlowed []bool
	// hasCongestion: isUnforeseen holds for some interval.
	hasCongestion bool
}

// classCondition is the condition of a class with sampleCount samples.
type classCondition struct {
	delayClass
	sampleCount int
	condition   delay.Condition
}

func classifyDelay(label *lattice.Label) delayClass {
	return delayClass{label.Program.ComponentPosition, label.Timing.Chain()}
}

func (p *problem) findInterval(label *lattice.Label) int {
	return lattice.FindInterval(p.window.Events[label.Event].Time - label.Timing.Delay())
}

// removeTimeoutSamples removes the overdue failures from samples, since their delay can be a timeout that the model lacks. It keeps them
// if other messages are overdue too, or if a connection has failed, which resumes all its callers at once.
func (p *problem) removeTimeoutSamples(samples []sample) []sample {
	if p.window.HasFailedConnection() || slices.ContainsFunc(samples, func(s sample) bool { return s.isOverdue && !s.isFailure }) {
		return samples
	}
	return slices.DeleteFunc(samples, func(s sample) bool { return s.isOverdue })
}

// drawSamples selects edges in proportion to their posterior: the best paths alone would understate the spread.
func (p *problem) drawSamples(samples []sample) []sample {
	mass := float32(0.5)
	for run, labels := range p.labels {
		for edge, posterior := range p.assignment.Lattices[run].Posterior {
			if label := labels[edge]; posterior > 0.01 && label != nil && label.Timing.IsExact() && label.Timing.IsSingle() {
				mass += posterior
				if mass >= 1 {
					mass--
					measured := delay.Sample{Chain: label.Timing.Chain(), Delay: label.Timing.Delay()}
					samples = append(samples, sample{
						measured, int32(label.Program.ComponentPosition), int32(p.findInterval(label)), label.Instruction.Failure, label.Program.IsOverdue(measured.Delay),
					})
				}
			}
		}
	}
	// Any prefix of a group is then a fair sample of it.
	var random rand.PCG
	for index := range samples {
		other := random.Uint64() >> 32 * uint64(index+1) >> 32
		samples[index], samples[other] = samples[other], samples[index]
	}
	return samples
}

// fitSelected fits a condition to the first maxCount samples for which isSelected holds.
func (c *calibration) fitSelected(start delay.Condition, maxCount int, isSelected func(*sample) bool) delay.Condition {
	c.selected = c.selected[:0]
	for index := 0; index < len(c.samples) && len(c.selected) < maxCount; index++ {
		if isSelected(&c.samples[index]) {
			c.selected = append(c.selected, c.samples[index].Sample)
		}
	}
	return delay.Fit(c.selected, start)
}

// calibrateDelays fits a condition to the host, from there one to each component, and from there one to each
// congested interval and each frequent class of delays. It reports whether a component's delays are so much
// longer than assumed that the lattices lack candidates.
func (p *problem) calibrateDelays() bool {
	c := &p.calibration
	c.samples = p.removeTimeoutSamples(p.drawSamples(c.samples[:0]))
	c.hasCongestion = false
	if len(c.samples) < minCalibrationSamples {
		return false
	}
	shared := c.fitSelected(initialCondition, maxHostSamples, func(*sample) bool { return true })
	c.baselines, c.isSlowed = c.baselines[:0], c.isSlowed[:0]
	for component := range p.conditions {
		baseline := c.fitSelected(shared, maxCalibrationSamples, func(s *sample) bool { return int(s.component) == component })
		c.baselines = append(c.baselines, baseline)
		c.isSlowed = append(c.isSlowed, baseline.Exceeds(p.conditions[component][lattice.IntervalCount-1]))
		p.conditions[component : component+1].Fill(baseline)
		if len(c.selected) >= minCongestedSamples && !p.solver.library.Disabled[program.Queueing] {
			c.fitCongestedIntervals(int32(component), &p.conditions[component])
		}
	}
	c.fitClasses()
	p.rescoreTimings()
	return slices.Contains(c.isSlowed, true)
}

// restoreSlowConditions starts a further solution of a tile from the baselines that the previous one had to rebuild its lattices for.
func (p *problem) restoreSlowConditions() {
	for component, baseline := range p.calibration.baselines {
		if baseline.Exceeds(delay.Condition{}) {
			p.conditions[component : component+1].Fill(baseline)
		}
	}
}

// fitCongestedIntervals fits a condition to each interval of a component in which a third of the delays are among
// the longest tenth.
func (c *calibration) fitCongestedIntervals(component int32, conditions *lattice.ComponentConditions) {
	var counts, longCounts [lattice.IntervalCount]int32
	baseline := c.baselines[component]
	for _, next := range c.samples {
		if next.component != component {
			continue
		}
		counts[next.interval]++
		if next.Chain.Curve(baseline).Survival(next.Delay) < 0.1 {
			longCounts[next.interval]++
		}
	}
	for interval := range int32(lattice.IntervalCount) {
		if longCounts[interval] >= max(minCongestedSamples, counts[interval]/3) {
			conditions[interval] = c.fitSelected(baseline, maxCalibrationSamples, func(s *sample) bool {
				return s.interval == interval && s.component == component
			})
			c.hasCongestion = c.hasCongestion || isUnforeseen(conditions[interval], baseline)
		}
	}
}

// isUnforeseen reports whether the delays of an interval are longer than the lattices allowed for.
func isUnforeseen(interval, baseline delay.Condition) bool {
	return interval.Exceeds(baseline) && interval.Exceeds(delay.Condition{})
}

// rebuildSlowed is rebuildDelayed for the components with calibration.isSlowed.
func (p *problem) rebuildSlowed() bool {
	return p.rebuildDelayed(func(component, _ int) bool { return p.calibration.isSlowed[component] })
}

// rebuildCongested is rebuildDelayed for the unforeseen intervals.
func (p *problem) rebuildCongested() bool {
	c := &p.calibration
	return c.hasCongestion && p.rebuildDelayed(func(component, interval int) bool {
		return isUnforeseen(p.conditions[component][interval], c.baselines[component])
	})
}

// rebuildDelayed builds again the lattices with a delay for which isDelayed holds. They lack candidates, and a lattice that lacks the
// true event looks certain. No condition matters after a wait. It reports whether there were any.
func (p *problem) rebuildDelayed(isDelayed func(component, interval int) bool) bool {
	p.jobs = p.jobs[:0]
	for run, root := range p.roots {
		start := p.window.Events[root.Event].Time
		if start >= p.window.FocusStart && isDelayed(root.Programs[0].ComponentPosition, lattice.FindInterval(start)) ||
			slices.ContainsFunc(p.labels[run], func(label *lattice.Label) bool {
				return label != nil && label.Timing.IsNarrow() && isDelayed(label.Program.ComponentPosition, p.findInterval(label))
			}) {
			p.jobs = append(p.jobs, job{run: run})
		}
	}
	p.buildLattices(narrowBeams, p.budget)
	for _, done := range p.jobs {
		p.assignment.Lattices[done.run], p.labels[done.run] = done.lattice, done.labels
		p.maxConfidences[done.run], p.isCut[done.run] = done.maxConfidence, done.isCut
	}
	return len(p.jobs) > 0
}

func (c *calibration) findClass(class delayClass) int {
	return slices.IndexFunc(c.classes, func(other classCondition) bool { return other.delayClass == class })
}

// fitClasses leaves the frequent classes in c.classes, with their conditions.
func (c *calibration) fitClasses() {
	c.classes = c.classes[:0]
	// A class that the first samples lack is not frequent.
	for position, next := range c.samples {
		class := delayClass{int(next.component), next.Chain}
		if index := c.findClass(class); index >= 0 {
			c.classes[index].sampleCount++
		} else if position < max(len(c.samples)/8, minCalibrationSamples) && len(c.classes) < maxDelayClasses {
			c.classes = append(c.classes, classCondition{delayClass: class, sampleCount: 1})
		}
	}
	c.classes = slices.DeleteFunc(c.classes, func(class classCondition) bool { return class.sampleCount < minClassSamples })
	for index := range c.classes {
		class := &c.classes[index]
		class.condition = c.fitSelected(c.baselines[class.component], maxCalibrationSamples, func(s *sample) bool {
			return s.Chain == class.chain && int(s.component) == class.component
		})
	}
}

// rescoreTimings updates the edges for the new conditions.
func (p *problem) rescoreTimings() {
	c := &p.calibration
	for run, labels := range p.labels {
		edges := p.assignment.Lattices[run].Edges
		for edge, label := range labels {
			if label == nil || label.Timing.Chain() == nil {
				continue
			}
			class := classifyDelay(label)
			condition := p.conditions[class.component][p.findInterval(label)]
			if index := c.findClass(class); index >= 0 && condition == c.baselines[class.component] {
				condition = c.classes[index].condition
			}
			score := label.Timing.Score(condition)
			edges[edge].Score += score - label.TimingScore
			label.TimingScore = score
		}
	}
}
