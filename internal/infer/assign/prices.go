package assign

import "kilntrace/internal/infer/logspace"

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

// BalancePrices adjusts the prices until each event is used once in expectation (Sinkhorn scaling), or
// for at most iterationLimit iterations. It recomputes only lattices with an event whose price changed.
func (p *Problem) BalancePrices(iterationLimit int32) {
	for index := range p.Events {
		event := &p.Events[index]
		event.usage, event.stepSize, event.lastChange, event.changedAt = 0, 0.5, 0, -1
		event.lastBidder, event.contested = None, false
	}
	edgeCount := 0
	for index := range p.Lattices {
		edgeCount += len(p.Lattices[index].Edges)
		for _, edge := range p.Lattices[index].Edges {
			if edge.Event != None {
				event := &p.Events[edge.Event]
				event.contested = event.contested || event.lastBidder != None && event.lastBidder != int32(index)
				event.lastBidder = int32(index)
			}
		}
	}
	for index := range p.Events {
		if event := &p.Events[index]; !event.contested {
			event.Price = -event.Unexplained // exact for a single bidder
		}
	}
	p.posteriors = resize(p.posteriors, edgeCount)
	remaining := p.posteriors
	for index := range p.Lattices {
		lattice := &p.Lattices[index]
		lattice.Posterior, remaining = remaining[:len(lattice.Edges)], remaining[len(lattice.Edges):]
		p.updatePosterior(lattice)
	}
	for iteration := range iterationLimit {
		if !p.updatePrices(iteration) {
			return
		}
		for index := range p.Lattices {
			if lattice := &p.Lattices[index]; p.hasChangedPrice(lattice, iteration) {
				p.updatePosterior(lattice)
			}
		}
	}
}

func (p *Problem) hasChangedPrice(lattice *Lattice, iteration int32) bool {
	for _, edge := range lattice.Edges {
		if edge.Event != None && p.Events[edge.Event].changedAt == iteration {
			return true
		}
	}
	return false
}

// updatePrices reports whether any price changed. Events that are consumed together multiply their
// corrections, so an event's step size shrinks whenever its correction changes sign.
func (p *Problem) updatePrices(iteration int32) bool {
	changed := false
	for index := range p.Events {
		event := &p.Events[index]
		if !event.contested {
			continue
		}
		excess := logspace.Log(float64(max(event.usage, 0)) + (event.Unexplained + event.Price).Exp())
		if excess > -priceTolerance && excess < priceTolerance {
			continue
		}
		if event.lastChange != 0 {
			if (excess > 0) == (event.lastChange > 0) {
				event.stepSize /= 2
			} else {
				event.stepSize = min(event.stepSize*1.25, 2)
			}
		}
		event.lastChange = min(max(-logspace.Score(float32(excess)*event.stepSize), -3*logspace.Bit), 3*logspace.Bit)
		event.Price = min(event.Price+event.lastChange, -event.Unexplained)
		event.changedAt, changed = iteration, true
	}
	return changed
}

func (p *Problem) updatePosterior(lattice *Lattice) {
	scores := p.scoreEdges(lattice, func(event *Event) logspace.Score { return event.Price })
	for index, probability := range p.computeMarginals(lattice, scores) {
		posterior := float32(probability)
		if event := lattice.Edges[index].Event; event != None {
			p.Events[event].usage += posterior - lattice.Posterior[index]
		}
		lattice.Posterior[index] = posterior
	}
}
