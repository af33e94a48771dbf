package assign

import (
	"slices"

	"kilntrace/internal/engine/infer/logspace"
)

// priceTolerance is the deviation of an event's expected use from 1 that needs no correction.
const priceTolerance = logspace.Bit / 16

// ResetPrices gives each event the price at which the best edge for it gains a little.
func (p *Problem) ResetPrices() {
	const initialGain = 4 * logspace.Bit
	for index := range p.Events {
		p.Events[index].Price = -p.Events[index].Unexplained
	}
	for index := range p.Lattices {
		for _, edge := range p.Lattices[index].Edges {
			if edge.Event != None {
				p.Events[edge.Event].Price = min(p.Events[edge.Event].Price, initialGain-edge.Score)
			}
		}
	}
}

// market is the state of BalancePrices. It covers only the lattices that share an event with another.
type market struct {
	// quotes holds the contested events. quotes[0] stands for every other event, and for none.
	quotes  []quote
	bidders []bidder
	bids    []bids // by quote
	edges   []weightedEdge
}

// quote is the price of a contested event during BalancePrices.
type quote struct {
	// factor is the exponential of change, the sum of the corrections so far.
	factor, usage      float64
	change, lastChange logspace.Score
	event              int32
	stepSize           float32
	hasChanged         bool // in the latest iteration
}

// bidder is a lattice with a contested event. Its edges are those of market.edges from firstEdge on.
type bidder struct{ lattice, firstEdge int32 }

// weightedEdge is an edge whose weight, times the factor of its quote, is its weight under the prices.
type weightedEdge struct {
	from, to, quote int32
	weight          float64
}

// BalancePrices adjusts the prices until each event is used once in expectation (Sinkhorn scaling), or
// for at most iterationLimit iterations. It recomputes only lattices with an event whose price changed.
func (p *Problem) BalancePrices(iterationLimit int) {
	p.posteriors = resizeZeroed(p.posteriors, p.quoteContestedEvents())
	p.bidders, p.edges, p.freePosteriors = p.bidders[:0], p.edges[:0], p.posteriors
	for index := range p.Lattices {
		lattice := &p.Lattices[index]
		lattice.Posterior = nil
		if lattice.IsContested {
			p.bidders = append(p.bidders, bidder{int32(index), int32(len(p.edges))})
			p.computePosterior(lattice)
		}
	}
	for range iterationLimit {
		if !p.updatePrices() {
			return
		}
		for _, next := range p.bidders {
			lattice := &p.Lattices[next.lattice]
			if edges := p.edges[next.firstEdge:][:len(lattice.Edges)]; p.hasChangedPrice(edges) {
				p.updatePosterior(lattice, edges)
			}
		}
	}
}

// CompletePosteriors gives the lattices that are not contested their Posterior. It follows BalancePrices.
func (p *Problem) CompletePosteriors() {
	for index := range p.Lattices {
		switch lattice := &p.Lattices[index]; {
		case lattice.IsContested:
		case p.findCertainPath(lattice, int32(index)) != nil:
			lattice.Posterior = chainPosterior[:len(lattice.Edges)]
		default:
			start := len(p.edges)
			p.computePosterior(lattice)
			p.edges = p.edges[:start]
		}
	}
}

// computePosterior appends the weighted edges of lattice to p.edges, and sets its Posterior.
func (p *Problem) computePosterior(lattice *Lattice) {
	start, count := len(p.edges), len(lattice.Edges)
	lattice.Posterior, p.freePosteriors = p.freePosteriors[:count], p.freePosteriors[count:]
	p.edges = slices.Grow(p.edges, count)[:start+count]
	p.weighEdges(lattice, p.edges[start:])
	p.updatePosterior(lattice, p.edges[start:])
}

// quoteContestedEvents creates a quote for each event of several lattices, and gives the others their exact
// price. It returns the number of edges of all lattices.
func (p *Problem) quoteContestedEvents() (edgeCount int) {
	for index := range p.Events {
		p.Events[index].lastBidder, p.Events[index].quote = None, 0
	}
	p.quotes = append(p.quotes[:0], quote{factor: 1})
	for index := range p.Lattices {
		edgeCount += len(p.Lattices[index].Edges)
		p.Lattices[index].IsContested = false
		for _, edge := range p.Lattices[index].Edges {
			if edge.Event == None {
				continue
			}
			event := &p.Events[edge.Event]
			if event.lastBidder != None && event.lastBidder != int32(index) {
				p.Lattices[index].IsContested, p.Lattices[event.lastBidder].IsContested = true, true
				if event.quote == 0 {
					event.quote = int32(len(p.quotes))
					p.quotes = append(p.quotes, quote{factor: 1, event: edge.Event, stepSize: 0.5})
				}
			}
			event.lastBidder = int32(index)
		}
	}
	for index := range p.Events {
		if event := &p.Events[index]; event.quote == 0 {
			event.Price = -event.Unexplained
		}
	}
	return edgeCount
}

func (p *Problem) hasChangedPrice(edges []weightedEdge) bool {
	for index := range edges {
		if p.quotes[edges[index].quote].hasChanged {
			return true
		}
	}
	return false
}

// updatePrices reports whether any price changed. Events that are consumed together multiply their
// corrections, so an event's step size shrinks whenever its correction changes sign.
func (p *Problem) updatePrices() bool {
	changed := false
	for index := 1; index < len(p.quotes); index++ {
		next := &p.quotes[index]
		event := &p.Events[next.event]
		excess := logspace.Log(max(next.usage, 0) + (event.Unexplained + event.Price).Exp())
		if next.hasChanged = excess <= -priceTolerance || excess >= priceTolerance; !next.hasChanged {
			continue
		}
		if next.lastChange != 0 {
			if (excess > 0) == (next.lastChange > 0) {
				next.stepSize /= 2
			} else {
				next.stepSize = min(next.stepSize*1.25, 2)
			}
		}
		next.lastChange = min(max(-logspace.Score(float32(excess)*next.stepSize), -3*logspace.Bit), 3*logspace.Bit)
		correction := min(next.lastChange, -event.Unexplained-event.Price)
		event.Price, next.change = event.Price+correction, next.change+correction
		next.factor, changed = next.change.Exp(), true
	}
	return changed
}

// weighEdges fills edges from lattice. Weights are relative to
// the best path to each node under the present prices, so that their products cannot overflow.
func (p *Problem) weighEdges(lattice *Lattice, edges []weightedEdge) {
	scores := p.scoreEdges(lattice, func(event *Event) logspace.Score { return event.Price })
	best := p.runViterbi(lattice, scores)
	for index, edge := range lattice.Edges {
		weighted := weightedEdge{edge.From, edge.To, 0, (best[edge.From].score + scores[index] - best[edge.To].score).Exp()}
		if edge.Event != None && p.Events[edge.Event].quote != 0 {
			weighted.quote = p.Events[edge.Event].quote
			weighted.weight /= p.quotes[weighted.quote].factor
		}
		edges[index] = weighted
	}
}

// sumForward returns the total weight of the paths to each node. The result is valid until the next call.
func (p *Problem) sumForward(nodeCount int32, edges []weightedEdge) []pathSums {
	p.sums = resizeZeroed(p.sums, int(nodeCount))
	sums, quotes := p.sums, p.quotes
	sums[StartNode].forward = 1
	for index := range edges {
		edge := &edges[index]
		sums[edge.to].forward += float64(sums[edge.from].forward * (edge.weight * quotes[edge.quote].factor))
	}
	return sums
}

func (p *Problem) updatePosterior(lattice *Lattice, edges []weightedEdge) {
	sums, quotes, posteriors := p.sumForward(lattice.NodeCount, edges), p.quotes, lattice.Posterior[:len(edges)]
	if total := sums[EndNode].forward; !(total > 1e-100 && total < 1e100) {
		p.weighEdges(lattice, edges)
		sums = p.sumForward(lattice.NodeCount, edges)
	}
	sums[EndNode].backward = 1 / sums[EndNode].forward
	for index := len(edges) - 1; index >= 0; index-- {
		edge := &edges[index]
		price, from := &quotes[edge.quote], &sums[edge.from]
		suffix := float64(sums[edge.to].backward * (edge.weight * price.factor))
		from.backward += suffix
		posterior := float32(suffix * from.forward)
		price.usage += float64(posterior - posteriors[index])
		posteriors[index] = posterior
	}
}
