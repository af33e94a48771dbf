package app

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	gapSigma     = 0.5
	serviceSigma = 0.4
	// With tailProbability a gap is multiplied by a Pareto variate (shape 2) from tailScale to maxTail.
	tailProbability = 0.02
	tailScale       = 5
	maxTail         = 100
	zipfExponent    = 1.1
)

// SampleLogNormal returns a log-normal duration in nanoseconds, at least 1.
func SampleLogNormal(random *rand.Rand, median time.Duration, sigma float64) int64 {
	return 1 + int64(float64(median)*math.Exp(sigma*random.NormFloat64()))
}

func (n *Node) sampleDuration(median time.Duration, sigma float64) int64 {
	if slowdown := n.system.Slowdown; slowdown != 0 {
		median = time.Duration(float64(median) * slowdown)
	}
	return SampleLogNormal(n.random, median, sigma)
}

// sampleService returns the time for which step waits without occupying a worker.
func (a *activation) sampleService(step *Step) (duration int64) {
	if step.Service > 0 {
		duration = a.node.sampleDuration(step.Service, serviceSigma)
	}
	if step.Operation == Reply && a.instance.replyDelay > 0 {
		duration += SampleLogNormal(a.node.random, a.instance.replyDelay, serviceSigma)
	}
	if a.sampleFault(step.StallProbability) {
		duration += int64(step.Stall) - a.node.random.Int64N(int64(step.Stall)/10)
	}
	return duration
}

// reserveWorker queues the processing of step, and returns the time at which it ends.
func (a *activation) reserveWorker(step *Step) int64 {
	node, workers := a.node, a.instance.workers
	gap := node.sampleDuration(step.Gap, gapSigma)
	if node.random.Float64() < tailProbability {
		gap = int64(float64(gap) * min(tailScale/math.Sqrt(node.random.Float64()), maxTail))
	}
	now := node.runtime.Now()
	start := now
	if len(workers) > 0 {
		worker := slices.Index(workers, slices.Min(workers))
		start = max(now, workers[worker])
		workers[worker] = start + gap
	}
	if node.ObserveGap != nil {
		node.ObserveGap(start-now, gap)
	}
	return start + gap
}

func (a *activation) assignVariables(assignments []Assignment) {
	for _, assignment := range assignments {
		a.values[assignment.Variable] = assignment.Base + a.generateValue(assignment)
	}
}

func (a *activation) generateValue(assignment Assignment) uint64 {
	node := a.node
	switch assignment.Generator {
	case Uniform:
		return node.random.Uint64N(assignment.Range)
	case Zipf:
		if node.zipfs[assignment.Range] == nil {
			node.zipfs[assignment.Range] = rand.NewZipf(node.random, zipfExponent, 1, assignment.Range-1)
		}
		return node.zipfs[assignment.Range].Uint64()
	case Lookup:
		return rand.NewPCG(a.values[assignment.Key], assignment.Base).Uint64() % assignment.Range
	case Instance:
		return uint64(node.system.GetPrimary(a.instance.index) + 1)
	case Clock:
		return uint64(node.runtime.Now()) / assignment.Range
	default:
		return 0
	}
}
