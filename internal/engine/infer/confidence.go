package infer

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
)

// estimate holds what is needed to state the confidence of one run and its steps. There are two sources of error:
// which events the run has, and the hidden path through them.
type estimate struct {
	*problem
	run           int
	marginals     []float64 // of the edges, given the run's events
	path          float32   // probability of the chosen path, given the run's events
	totalOdds     float32   // of the chosen solution and all alternatives
	maxConfidence float32
	// hasGuess: isGuessedStep holds for a step of the path.
	hasGuess   bool
	stepMasses []float64 // scratch of computeStepProbability
}

func (p *problem) estimateConfidence(run int) estimate {
	marginals, path := p.assignment.ComputeOwnMarginals(run)
	result := estimate{problem: p, run: run, marginals: marginals, path: float32(path), totalOdds: 1, maxConfidence: p.maxConfidences[run]}
	chosen := &p.assignment.Lattices[run]
	for _, alternative := range chosen.Alternatives {
		result.totalOdds += alternative.Odds
	}
	result.hasGuess = slices.ContainsFunc(chosen.Path, func(edge int32) bool {
		return isGuessedStep(p.labels[run][edge])
	})
	if result.hasGuess {
		result.path = min(result.path, approximateConfidence)
	}
	result.maxConfidence = min(result.maxConfidence, p.boundByUnexplainedFailures(run))
	if !chosen.Examined || p.deviatesFromRule(run) {
		result.maxConfidence = unknownConfidence
	} else if p.hasTimingBelow(run, extremeTimingScore-5*logspace.Bit) || p.hasLateRareFault(run) {
		result.maxConfidence = min(result.maxConfidence, approximateConfidence)
	}
	return result
}

// isGuessedStep reports whether label, which may be nil, is a step that the learner added to a mined rule without a
// profiled case. A call or event on the wire that is no failure does not count: it shows only the sender's peers.
func isGuessedStep(label *lattice.Label) bool {
	if label == nil || label.Action != lattice.Transmit || label.Instruction.IsProfiled || !label.Program.Mined {
		return false
	}
	return label.Event == assign.None || label.Instruction.Failure || label.Instruction.Operation == program.Reply
}

// hasLateRareFault reports whether the chosen path has a fault that the profile hardly showed, and the next wire message
// is much later than that fault explains. The run then probably did something in between that its lattice lacks.
func (p *problem) hasLateRareFault(run int) bool {
	hasFault := false
	for _, edge := range p.assignment.Lattices[run].Path {
		label := p.labels[run][edge]
		if label == nil {
			continue
		}
		hasFault = hasFault || label.IsFault && label.Instruction.Share*float64(label.Program.Count) < rareFaultCount
		if chain := label.Timing.Chain(); hasFault && chain != nil {
			return (label.Timing.Delay()-staleStepDelay)/silenceFactor > chain.Typical
		}
	}
	return false
}

// computeEventConfidence returns the probability that the run has the right events in this tile, given
// that its earlier ones are right, so that the product over tiles is the probability of all of them.
func (e *estimate) computeEventConfidence() float32 {
	chosen := &e.assignment.Lattices[e.run]
	odds := float32(1)
	for _, alternative := range chosen.Alternatives {
		first := min(findFirstDifference(chosen, chosen.Path, alternative.Path), findFirstDifference(chosen, alternative.Path, chosen.Path))
		if int(first) < len(e.window.Events) && e.isInCore(first) {
			odds += alternative.Odds
		}
	}
	return e.maxConfidence / odds
}

// findFirstDifference returns the earliest event that path consumes and other does not, or math.MaxInt32.
func findFirstDifference(source *assign.Lattice, path, other []int32) int32 {
	first := int32(math.MaxInt32)
	for _, edge := range path {
		event := source.Edges[edge].Event
		if event != assign.None && !slices.ContainsFunc(other, func(edge int32) bool { return source.Edges[edge].Event == event }) {
			first = min(first, event)
		}
	}
	return first
}

func isSameStep(a, b *lattice.Label) bool {
	if b == nil || a.Event != b.Event || a.Action != b.Action {
		return false
	}
	if a.IsFault && b.IsFault && a.Instruction == b.Instruction && a.Program == b.Program && a.Depth == b.Depth {
		return true // in whichever iteration of a loop
	}
	return a.Signature == b.Signature || a.Event != assign.None && a.Depth == 0 && b.Depth == 0
}

// computeStepConfidence returns the probability of the step on an edge of the chosen path, and its alternatives.
func (e *estimate) computeStepConfidence(edge int32) (float32, []alternative) {
	labels, chosen := e.labels[e.run], &e.assignment.Lattices[e.run]
	step := labels[edge]
	// A run can have equal hidden steps. The step is right if the run has at least as many as the path has up to it.
	rank := 1
	probability := e.marginals[edge]
	if step.Event == assign.None && (probability < 0.9999 || len(chosen.Alternatives) > 0) {
		rank = e.countSameSteps(step, chosen.Path[:slices.Index(chosen.Path, edge)+1])
	}
	var alternatives []alternative
	if probability < 0.9999 {
		probability = e.computeStepProbability(step, rank)
		if probability < 1-minAlternativeProbability {
			alternatives = append(alternatives, e.describeOtherPath(float32(1-probability)))
		}
	}
	agreeingOdds := float32(1)
	for _, exchange := range chosen.Alternatives {
		if e.countSameSteps(step, exchange.Path) >= rank {
			agreeingOdds += exchange.Odds
		} else if share := exchange.Odds / e.totalOdds; share >= minAlternativeProbability {
			alternatives = addAlternative(alternatives, e.describeExchange(exchange, share))
		}
	}
	confidence := e.maxConfidence * float32(min(probability, 1)) *
		min(agreeingOdds/e.totalOdds, e.boundByPrices(edge, float32(probability)))
	if confidence > truncatedCompetitorConfidence { // the least result of boundByTruncation
		confidence = min(confidence, e.boundByTruncation(step))
	}
	if step.Event != assign.None && e.window.Events[step.Event].IsCrossed {
		// No lattice holds the other grouping, in which the competing burst has one of these messages.
		confidence = min(confidence, truncatedCompetitorConfidence)
	}
	if e.hasGuess && step.Event == assign.None {
		confidence = min(confidence, approximateConfidence) // the true path may have hidden steps that the model lacks
	}
	if step.Action == lattice.Transmit && step.Event == assign.None && step.Instruction.MayBeShared() {
		confidence = min(confidence, unsharedConfidence)
	}
	if len(alternatives) == 0 {
		return confidence, nil
	}
	slices.SortStableFunc(alternatives, func(a, b alternative) int { return cmp.Compare(b.probability, a.probability) })
	return confidence, alternatives[:min(len(alternatives), maxAlternatives)]
}

func (e *estimate) countSameSteps(step *lattice.Label, path []int32) (count int) {
	labels := e.labels[e.run]
	for _, edge := range path {
		if isSameStep(step, labels[edge]) {
			count++
		}
	}
	return count
}

// computeStepProbability returns the probability, given the run's events, that its path has step at least rank times.
func (e *estimate) computeStepProbability(step *lattice.Label, rank int) float64 {
	labels, source := e.labels[e.run], &e.assignment.Lattices[e.run]
	total, edgeCount := 0.0, 0
	for edge, label := range labels {
		if e.marginals[edge] > 0 && isSameStep(step, label) {
			total, edgeCount = total+e.marginals[edge], edgeCount+1
		}
	}
	if edgeCount == 1 || step.Event != assign.None {
		return total
	}
	// masses holds, for each node, the probability of reaching it with 0 to rank such steps, and then their sum.
	width := rank + 2
	e.stepMasses = append(e.stepMasses[:0], make([]float64, width*int(source.NodeCount))...)
	getMasses := func(node int32) []float64 { return e.stepMasses[width*int(node):][:width] }
	start := getMasses(assign.StartNode)
	start[0], start[rank+1] = 1, 1
	for index, edge := range source.Edges {
		from, to := getMasses(edge.From), getMasses(edge.To)
		if e.marginals[index] == 0 || from[rank+1] == 0 {
			continue
		}
		increment := 0
		if isSameStep(step, labels[index]) {
			increment = 1
		}
		for count, mass := range from[:rank+1] {
			to[min(count+increment, rank)] += float64(mass / from[rank+1] * e.marginals[index])
		}
		to[rank+1] += e.marginals[index]
	}
	return getMasses(assign.EndNode)[rank]
}

// boundByPrices bounds the probability that competition for events leaves the run the step on an edge, from its
// posterior under the prices. That also reflects long chains of exchanges, which the alternatives lack.
// ownProbability is that of the step given the run's events.
func (e *estimate) boundByPrices(edge int32, ownProbability float32) float32 {
	chosen, labels := &e.assignment.Lattices[e.run], e.labels[e.run]
	if len(chosen.Posterior) == 0 || chosen.Posterior[edge] > ownProbability-0.01 {
		return 1
	}
	deficit, event := ownProbability, chosen.Edges[edge].Event
	for other, posterior := range chosen.Posterior {
		if chosen.Edges[other].Event == event && (event != assign.None || isSameStep(labels[edge], labels[other])) {
			deficit -= posterior
		}
	}
	return 1 - float32(deficit*max(deficit, 0)/2)
}

func addAlternative(alternatives []alternative, next alternative) []alternative {
	for index := range alternatives {
		other := &alternatives[index]
		if other.trigger == next.trigger && other.program == next.program && other.instruction == next.instruction {
			other.probability += next.probability
			return alternatives
		}
	}
	return append(alternatives, next)
}

func (e *estimate) describeExchange(exchange assign.Alternative, probability float32) alternative {
	result := alternative{index: assign.None, probability: probability}
	if exchange.Partner == assign.None {
		return result
	}
	root := e.roots[exchange.Partner]
	result.program = root.Programs[0]
	if trigger := e.window.Events[root.Event].Source; !trigger.Outbound {
		result.trigger, result.index = trigger, root.Event
	}
	return result
}

// describeOtherPath names the most probable message that the chosen path lacks, or the run's rule if the likeliest
// other path only omits steps.
func (e *estimate) describeOtherPath(probability float32) alternative {
	labels := e.labels[e.run]
	result := alternative{program: e.roots[e.run].Programs[0], index: assign.None, probability: probability}
	best := minAlternativeProbability
	for edge, label := range labels {
		if label != nil && label.Action == lattice.Transmit && e.marginals[edge] > best &&
			!slices.ContainsFunc(e.assignment.Lattices[e.run].Path, func(other int32) bool { return isSameStep(label, labels[other]) }) {
			result.program = label.Program
			result.instruction = label.Instruction
			best = e.marginals[edge]
		}
	}
	return result
}
