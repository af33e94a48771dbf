package infer

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
)

// Components mostly serve requests in the order of arrival, so one slow step delays all that follow it.
// Independent delays cannot express that: they prefer one request that many others overtake.

// queuedEdge is an edge seen as a passage through a queue.
type queuedEdge struct {
	class     delayClass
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
	edges := p.listQueuedEdges()
	if len(edges) == 0 {
		return
	}
	costs := computeDisplacementCosts(p.countOvertakes())
	for len(edges) > 0 {
		// The edges of the first class move to the front.
		class, count := edges[0].class, 0
		for index := range edges {
			if edges[index].class == class {
				edges[count], edges[index] = edges[index], edges[count]
				count++
			}
		}
		queue := edges[:count]
		p.rankEdges(queue, 0)
		p.rankEdges(queue, 1)
		for index := range queue {
			queue[index].edge.Score -= logspace.Score(float32(costs[class.component]) * queue[index].measureDisplacement())
		}
		edges = edges[count:]
	}
}

// measureDisplacement returns the difference of the edge's two ranks, each of which is a range.
func (e *queuedEdge) measureDisplacement() float32 {
	arrival, departure := e.ends[0], e.ends[1]
	low, high := departure.before-arrival.before, departure.upTo-arrival.upTo
	return min(max(min(low, high), -max(low, high), 0), maxDisplacement)
}

func (p *problem) listQueuedEdges() []queuedEdge {
	p.queuedEdges = p.queuedEdges[:0]
	for run, labels := range p.labels {
		source := &p.assignment.Lattices[run]
		if !source.IsContested {
			continue
		}
		for index, posterior := range source.Posterior {
			label := labels[index]
			if min(posterior, 1-posterior) < minOrderUncertainty || label == nil {
				continue
			}
			if label.Timing.IsExact() && label.Timing.Chain().LongestStep <= maxQueuedStep {
				time := p.window.Events[label.Event].Time
				ends := [2]queuePosition{{time: time - label.Timing.Delay()}, {time: time}}
				p.queuedEdges = append(p.queuedEdges, queuedEdge{
					class:     classifyDelay(label),
					edge:      &source.Edges[index],
					posterior: posterior,
					ends:      ends,
				})
			}
		}
	}
	return p.queuedEdges
}

// rankEdges fills in the counts of one end of each edge.
func (p *problem) rankEdges(queue []queuedEdge, end int) {
	p.queueOrder = p.queueOrder[:0]
	for index := range queue {
		p.queueOrder = append(p.queueOrder, int64(queue[index].ends[end].time)<<32|int64(index))
	}
	order := p.queueOrder
	slices.Sort(order)
	var position queuePosition
	for first, last := 0, 0; first < len(order); {
		position.time, position.before = delay.Ticks(order[first]>>32), position.upTo
		for ; last < len(order) && delay.Ticks(order[last]>>32)-position.time < orderResolution; last++ {
			position.upTo += queue[int32(order[last])].posterior
		}
		for ; first < last; first++ {
			queue[int32(order[first])].ends[end] = position
		}
	}
}
