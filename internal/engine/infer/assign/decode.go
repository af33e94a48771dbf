package assign

import (
	"math"
	"slices"

	"kilntrace/internal/engine/infer/logspace"
)

// Decode gives each lattice its best path under the prices over the events that are still free, the most
// certain lattice first. Before BalancePrices it takes the lattices in order, which is the greedy baseline.
func (p *Problem) Decode() {
	for index := range p.Events {
		p.Events[index].Owner = None
	}
	p.Budget = 0
	order := make([]uint64, len(p.Lattices))
	for index := range p.Lattices {
		lattice := &p.Lattices[index]
		var variance float32
		for edge, posterior := range lattice.Posterior {
			if lattice.Edges[edge].Event != None {
				variance += float32(posterior * (1 - posterior))
			}
		}
		order[index] = uint64(math.Float32bits(max(variance, 0)))<<32 | uint64(index)
	}
	slices.Sort(order)
	for _, key := range order {
		p.takeFreeEvents(int32(key))
	}
}

// DecodeAdded is Decode for the lattices from first on, which were appended after it.
func (p *Problem) DecodeAdded(first int) {
	for index := first; index < len(p.Lattices); index++ {
		p.takeFreeEvents(int32(index))
	}
}

func (p *Problem) takeFreeEvents(index int32) {
	lattice := &p.Lattices[index]
	p.Budget += exchangeBudget * len(lattice.Edges)
	lattice.Path = p.findBestPath(lattice, p.scoreEdges(lattice, func(event *Event) logspace.Score {
		if event.Owner != None {
			return logspace.Impossible
		}
		return event.Price
	}))
	p.setOwner(lattice, lattice.Path, index)
}

func (p *Problem) collectBids() {
	for index := range p.Events {
		p.Events[index].bidders = [3]bid{}
	}
	for index := range p.Lattices {
		for edge, posterior := range p.Lattices[index].Posterior {
			if event := p.Lattices[index].Edges[edge].Event; event != None {
				p.Events[event].addBid(bid{int32(index), int32(edge), max(posterior, 1e-30)})
			}
		}
	}
}

// addBid keeps the most probable bids of distinct lattices, in descending order.
func (e *Event) addBid(candidate bid) {
	lattice := candidate.lattice
	for rank := range e.bidders {
		current := e.bidders[rank]
		if candidate.posterior > current.posterior {
			e.bidders[rank], candidate = candidate, current
		}
		if current.lattice == lattice {
			return
		}
	}
}
