package assign

import (
	"slices"

	"kilntrace/internal/engine/infer/logspace"
)

// priceTolerance is the deviation of an event's expected use from 1 that needs no correction.
const priceTolerance = logspace.Bit / 16

// ResetPrices gives each event the price at which the best edge for it gains a little. An event that BalancePrices
// has not seen must have the price -Event.Unexplained.
func (p *Problem) ResetPrices() {
	const initialGain = 4 * logspace.Bit
	for _, index := range p.offered {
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
	// quotes holds the contested events. quotes[0] stands for every other event.
	quotes  []quote
	offered []int32 // the events that some edge consumes
	bidders []bidder
	bids    []bids // by quote
	edges   []weightedEdge
	quoted  []quotedEdge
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

// bidder is a lattice with a contested event. It has the elements of market.edges from firstEdge on, and those of
// market.quoted from firstQuoted to before endQuoted.
type bidder struct{ lattice, firstEdge, firstQuoted, endQuoted int32 }

// weightedEdge is an edge with its weight under the prices.
type weightedEdge struct {
	from, to int32
	weight   float64
}

// quotedEdge is an edge that consumes a contested event. Its weight under the prices is weight times the quote's factor.
type quotedEdge struct {
	edge, quote int32
	weight      float64
	posterior   float32 // that the quote's usage includes
}

// BalancePrices adjusts the prices until each event is used once in expectation (Sinkhorn scaling), or
// for at most iterationLimit iterations. It recomputes only lattices with an event whose price changed.
func (p *Problem) BalancePrices(iterationLimit int) {
	edgeCount := p.quoteContestedEvents()
	p.posteriors = slices.Grow(p.posteriors[:0], edgeCount)[:edgeCount]
	p.bidders = p.bidders[:0]
	p.edges = p.edges[:0]
	p.quoted = p.quoted[:0]
	p.freePosteriors = p.posteriors
	for index := range p.Lattices {
		lattice := &p.Lattices[index]
		lattice.Posterior = nil
		if lattice.IsContested {
			next := bidder{lattice: int32(index), firstEdge: int32(len(p.edges)), firstQuoted: int32(len(p.quoted))}
			p.computePosterior(lattice)
			next.endQuoted = int32(len(p.quoted))
			p.bidders = append(p.bidders, next)
		}
	}
	for range iterationLimit {
		if !p.updatePrices() {
			return
		}
		for _, next := range p.bidders {
			if quoted := p.quoted[next.firstQuoted:next.endQuoted]; p.hasChangedPrice(quoted) {
				lattice := &p.Lattices[next.lattice]
				p.updatePosterior(lattice, p.edges[next.firstEdge:][:len(lattice.Edges)], quoted)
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

// computePosterior appends the weighted edges of lattice to p.edges and p.quoted, and sets its Posterior.
func (p *Problem) computePosterior(lattice *Lattice) {
	start, count := len(p.edges), len(lattice.Edges)
	lattice.Posterior, p.freePosteriors = p.freePosteriors[:count], p.freePosteriors[count:]
	p.edges = slices.Grow(p.edges, count)[:start+count]
	firstQuoted := len(p.quoted)
	p.weighEdges(lattice, p.edges[start:])
	p.updatePosterior(lattice, p.edges[start:], p.quoted[firstQuoted:])
}

// quoteContestedEvents creates a quote for each event of several lattices, and gives the others their exact
// price. It returns the number of edges of all lattices.
func (p *Problem) quoteContestedEvents() (edgeCount int) {
	for _, index := range p.offered {
		p.Events[index].lastBidder, p.Events[index].quote = 0, 0
	}
	p.offered = p.offered[:0]
	p.quotes = append(p.quotes[:0], quote{factor: 1})
	for index := range p.Lattices {
		edgeCount += len(p.Lattices[index].Edges)
		p.Lattices[index].IsContested = false
		for _, edge := range p.Lattices[index].Edges {
			if edge.Event == None {
				continue
			}
			event := &p.Events[edge.Event]
			if event.lastBidder == 0 {
				p.offered = append(p.offered, edge.Event)
			} else if event.lastBidder != int32(index+1) {
				p.Lattices[index].IsContested, p.Lattices[event.lastBidder-1].IsContested = true, true
				if event.quote == 0 {
					event.quote = int32(len(p.quotes))
					p.quotes = append(p.quotes, quote{factor: 1, event: edge.Event, stepSize: 0.5})
				}
			}
			event.lastBidder = int32(index + 1)
		}
	}
	for _, index := range p.offered {
		if event := &p.Events[index]; event.quote == 0 {
			event.Price = -event.Unexplained
		}
	}
	return edgeCount
}

func (p *Problem) hasChangedPrice(edges []quotedEdge) bool {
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
		next.hasChanged = excess <= -priceTolerance || excess >= priceTolerance
		if !next.hasChanged {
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
		next.factor = next.change.Exp()
		changed = true
	}
	return changed
}

// weighEdges fills edges from lattice, under the present prices, and appends to p.quoted.
func (p *Problem) weighEdges(lattice *Lattice, edges []weightedEdge) {
	edges = edges[:len(lattice.Edges)]
	for index := range lattice.Edges {
		edge := &lattice.Edges[index]
		if edge.Event == None {
			edges[index] = weightedEdge{edge.From, edge.To, edge.Score.Exp()}
			continue
		}
		event := &p.Events[edge.Event]
		weight := (edge.Score + event.Price).Exp()
		edges[index] = weightedEdge{edge.From, edge.To, weight}
		if event.quote != 0 {
			p.quoted = append(p.quoted, quotedEdge{edge: int32(index), quote: event.quote, weight: weight / p.quotes[event.quote].factor})
		}
	}
}

// normalizeWeights makes the weights relative to the best path to each node, so that their products cannot overflow.
func (p *Problem) normalizeWeights(lattice *Lattice, edges []weightedEdge, quoted []quotedEdge) {
	scores := p.scoreEdges(lattice, func(event *Event) logspace.Score { return event.Price })
	best := p.runViterbi(lattice, scores)
	for index, edge := range lattice.Edges {
		edges[index].weight = (best[edge.From].getScore() + scores[index] - best[edge.To].getScore()).Exp()
	}
	for index := range quoted {
		next := &quoted[index]
		next.weight = edges[next.edge].weight / p.quotes[next.quote].factor
	}
}

// sumForward applies the prices, and returns the total weight of the paths to each node. The result is valid until
// the next call.
func (p *Problem) sumForward(nodeCount int32, edges []weightedEdge, quoted []quotedEdge) []pathSums {
	for index := range quoted {
		next := &quoted[index]
		edges[next.edge].weight = next.weight * p.quotes[next.quote].factor
	}
	p.sums = resizeZeroed(p.sums, int(nodeCount))
	sums := p.sums
	sums[StartNode].forward = 1
	for index := range edges {
		edge := &edges[index]
		sums[edge.to].forward += float64(sums[edge.from].forward * edge.weight)
	}
	return sums
}

func (p *Problem) updatePosterior(lattice *Lattice, edges []weightedEdge, quoted []quotedEdge) {
	sums := p.sumForward(lattice.NodeCount, edges, quoted)
	posteriors := lattice.Posterior[:len(edges)]
	if total := sums[EndNode].forward; !(total > 1e-100 && total < 1e100) {
		p.normalizeWeights(lattice, edges, quoted)
		sums = p.sumForward(lattice.NodeCount, edges, quoted)
	}
	sums[EndNode].backward = 1 / sums[EndNode].forward
	for index := len(edges) - 1; index >= 0; index-- {
		edge := &edges[index]
		from, suffix := &sums[edge.from], float64(sums[edge.to].backward*edge.weight)
		from.backward += suffix
		posteriors[index] = float32(suffix * from.forward)
	}
	for index := len(quoted) - 1; index >= 0; index-- {
		next := &quoted[index]
		p.quotes[next.quote].usage += float64(posteriors[next.edge] - next.posterior)
		next.posterior = posteriors[next.edge]
	}
}
