package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
)

// Components mostly serve requests in the order of arrival, so one slow step delays all that follow it.
// Independent delays cannot express that: they prefer one request that many others overtake.

const (
	// maxDisplacement is the distance from first-in first-out order, in positions, at which its cost saturates.
	maxDisplacement = 3
	// maxQueuedStep is the median delay above which a step is taken to wait without occupying its component.
	maxQueuedStep = 2 * delay.Millisecond
	// orderResolution is the jitter of a quiet tap. Times that are closer have no order.
	orderResolution = 3 * delay.Microsecond
	// minOrderUncertainty is the least distance of a posterior from 0 and 1 at which order can still matter.
	minOrderUncertainty = 0.02
)

// queuedEdge is an edge seen as a passage through a queue.
type queuedEdge struct {
	edge      *assign.Edge
	posterior float32
	// ends holds the arrival, which is the preceding wire event, and the departure, which is the send.
	ends [2]queuePosition
}

// queuePosition holds the expected numbers of arrivals, or departures, before a time and up to it.
type queuePosition struct {
	time         delay.Ticks
	before, upTo float32
}

// addOrderEvidence lowers the score of each uncertain edge whose rank among the departures of its class differs
// from its rank among the arrivals. Exchanging events between runs changes no rank, so one pass suffices.
func (p *problem) addOrderEvidence() {
	if p.solver.library.Disabled[program.Order] {
		return
	}
	queues := p.listQueues()
	if len(queues) == 0 {
		return
	}
	costs := computeDisplacementCosts(p.countOvertakes())
	for class, queue := range queues {
		rankEdges(queue, 0)
		rankEdges(queue, 1)
		for _, next := range queue {
			next.edge.Score -= logspace.Score(float32(costs[class.component]) * next.measureDisplacement())
		}
	}
}

// measureDisplacement returns the difference of the edge's two ranks, each of which is a range.
func (e *queuedEdge) measureDisplacement() float32 {
	arrival, departure := e.ends[0], e.ends[1]
	low, high := departure.before-arrival.before, departure.upTo-arrival.upTo
	return min(max(min(low, high), -max(low, high), 0), maxDisplacement)
}

func (p *problem) listQueues() map[delayClass][]queuedEdge {
	queues := map[delayClass][]queuedEdge{}
	for run, labels := range p.labels {
		for index, posterior := range p.assignment.Lattices[run].Posterior {
			edge, label := &p.assignment.Lattices[run].Edges[index], labels[index]
			if min(posterior, 1-posterior) < minOrderUncertainty || label == nil {
				continue
			}
			if chain := label.Timing.Chain(); label.Timing.IsExact() && chain.LongestStep <= maxQueuedStep {
				class, time := classifyDelay(label), p.window.Events[label.Event].Time
				queues[class] = append(queues[class], queuedEdge{edge, posterior, [2]queuePosition{{time: time - label.Timing.Delay()}, {time: time}}})
			}
		}
	}
	return queues
}

// rankEdges fills in the counts of one end of each edge.
func rankEdges(queue []queuedEdge, end int) {
	slices.SortStableFunc(queue, func(a, b queuedEdge) int { return cmp.Compare(a.ends[end].time, b.ends[end].time) })
	var position queuePosition
	for first, last := 0, 0; first < len(queue); {
		position.time, position.before = queue[first].ends[end].time, position.upTo
		for ; last < len(queue) && queue[last].ends[end].time-position.time < orderResolution; last++ {
			position.upTo += queue[last].posterior
		}
		for ; first < last; first++ {
			queue[first].ends[end] = position
		}
	}
}
