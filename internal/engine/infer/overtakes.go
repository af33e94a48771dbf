package infer

import (
	"math/bits"
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
)

// How far order counts depends on the component: with one thread no step overtakes another, and with a pool of
// threads about a quarter of the overlapping steps do. The steps that are already certain show which it is.

// overlapCounts counts the pairs of steps that were in progress at once, and those that ended in reverse order.
type overlapCounts struct{ pairs, overtakes int }

func (c overlapCounts) estimateShare(prior float64) float64 {
	return (float64(c.overtakes) + float64(priorPairCount*prior)) / float64(c.pairs+priorPairCount)
}

// computeDisplacementCosts returns, by component, the cost of each position by which an edge departs from
// first-in first-out order.
func computeDisplacementCosts(counts []overlapCounts) []logspace.Score {
	var host overlapCounts
	for _, next := range counts {
		host.pairs, host.overtakes = host.pairs+next.pairs, host.overtakes+next.overtakes
	}
	costs := make([]logspace.Score, len(counts))
	for component, next := range counts {
		logRatio := logspace.Log(independentOvertakeShare / next.estimateShare(host.estimateShare(priorOvertakeShare)))
		costs[component] = min(max(logRatio*3/4, minDisplacementCost), maxDisplacementCost)
	}
	return costs
}

// countOvertakes compares, by component, successive sent messages whose predecessors are certain.
func (p *problem) countOvertakes() []overlapCounts {
	components := p.window.Host.Components
	counts, latest := make([]overlapCounts, len(components)), make([]*lattice.Label, len(components))
	for _, label := range p.listCertainLabels() {
		component := label.Program.ComponentPosition
		previous := latest[component]
		latest[component] = label
		if previous == nil || !shareQueues(previous.Timing.Chain(), label.Timing.Chain()) {
			continue
		}
		departureGap := p.window.Events[label.Event].Time - p.window.Events[previous.Event].Time
		arrivalGap := departureGap - label.Timing.Delay() + previous.Timing.Delay()
		if departureGap < label.Timing.Delay() && min(departureGap, max(arrivalGap, -arrivalGap)) >= minOvertakeDistance {
			counts[component].pairs++
			if arrivalGap < 0 {
				counts[component].overtakes++
			}
		}
	}
	return counts
}

// shareQueues reports whether two chains that end in one component pass through the same components.
func shareQueues(a, b *delay.Chain) bool { return a == b || max(a.Depth(), b.Depth()) <= 1 }

// listCertainLabels returns the labels that almost certainly send an event after short steps, in the order of the events.
func (p *problem) listCertainLabels() []*lattice.Label {
	byEvent := slices.Grow(p.labelsByEvent[:0], len(p.window.Events))[:len(p.window.Events)]
	hasLabel := append(p.hasLabel[:0], make([]uint64, len(byEvent)/64+1)...)
	for run, labels := range p.labels {
		for index, posterior := range p.assignment.Lattices[run].Posterior {
			label := labels[index]
			if posterior > 1-minOrderUncertainty && label != nil && label.Timing.IsExact() &&
				label.Timing.Chain().LongestStep <= maxQueuedStep {
				byEvent[label.Event] = label
				hasLabel[label.Event>>6] |= 1 << (label.Event & 63)
			}
		}
	}
	p.labelsByEvent = byEvent
	p.hasLabel = hasLabel
	p.certainLabels = p.certainLabels[:0]
	for word, events := range hasLabel {
		for ; events != 0; events &= events - 1 {
			p.certainLabels = append(p.certainLabels, byEvent[word<<6+bits.TrailingZeros64(events)])
		}
	}
	return p.certainLabels
}
