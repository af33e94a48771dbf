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
	p.order = p.order[:0]
	for index := range p.Lattices {
		lattice := &p.Lattices[index]
		if len(lattice.Posterior) == 0 || !lattice.IsContested {
			p.takeFreeEvents(int32(index))
			continue
		}
		var variance float32
		for edge, posterior := range lattice.Posterior {
			if lattice.Edges[edge].Event != None {
				variance += float32(posterior * (1 - posterior))
			}
		}
		p.order = append(p.order, uint64(math.Float32bits(max(variance, 0)))<<32|uint64(index))
	}
	slices.Sort(p.order)
	for _, key := range p.order {
		p.takeFreeEvents(int32(key))
	}
}

// DecodeAdded is Decode for the lattices from first on, which were appended after it.
func (p *Problem) DecodeAdded(first int) {
	for index := first; index < len(p.Lattices); index++ {
		p.takeFreeEvents(int32(index))
	}
}

// TakeFreeEvents gives a lattice its best path through its own events and those without an owner.
func (p *Problem) TakeFreeEvents(index int) {
	lattice := &p.Lattices[index]
	p.setOwner(lattice, lattice.Path, None)
	lattice.Path = p.findBestPath(lattice, p.scoreOwnEdges(lattice, None))
	p.setOwner(lattice, lattice.Path, int32(index))
	lattice.Alternatives, lattice.Examined = nil, false
}

func (p *Problem) takeFreeEvents(index int32) {
	lattice := &p.Lattices[index]
	p.Budget += exchangeBudget * len(lattice.Edges)
	lattice.Path = p.findCertainPath(lattice, index)
	if lattice.Path == nil {
		lattice.Path = p.findBestPath(lattice, p.scoreEdges(lattice, func(event *Event) logspace.Score {
			if event.Owner != None {
				return logspace.Impossible
			}
			return event.Price
		}))
	}
	p.setOwner(lattice, lattice.Path, index)
}

// collectBids fills p.bids for the contested events.
func (p *Problem) collectBids() {
	p.bids = resizeZeroed(p.bids, len(p.quotes))
	for _, next := range p.bidders {
		for _, quoted := range p.quoted[next.firstQuoted:next.endQuoted] {
			p.bids[quoted.quote].addBid(bid{next.lattice, quoted.edge, max(quoted.posterior, 1e-30)})
		}
	}
}

func (b *bids) addBid(candidate bid) {
	lattice := candidate.lattice
	for rank, current := range b {
		if candidate.posterior > current.posterior {
			b[rank], candidate = candidate, current
		}
		if current.lattice == lattice {
			return
		}
	}
}
