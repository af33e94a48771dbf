package assign

import (
	"slices"

	"kilntrace/internal/engine/infer/logspace"
)

const (
	// maxReassignmentDepth is the number of lattices in one exchange that may take events from others.
	maxReassignmentDepth = 4
	// maxChanges is the number of changed lattices at which an exchange stops offering freed events.
	maxChanges = 8
	// forcedEdgeBias makes the best path pass through an edge.
	forcedEdgeBias = 1 << 20
	// reassignmentPenalty prefers the current owner of an event, since prices are approximate.
	reassignmentPenalty = 2 * logspace.Bit
)

// change records the path that a lattice had before an exchange.
type change struct {
	lattice int32
	oldPath []int32
}

// request asks for a lattice to be decoded again, through edge unless that is None.
type request struct{ lattice, edge int32 }

// exchangePaths moves a lattice to its best path through edge. Lattices that lose an event, and bidders for an
// event that becomes free, are decoded again in turn. It returns the change of the objective, and leaves
// the new paths in place and the old ones in p.changes.
func (p *Problem) exchangePaths(lattice, edge int32) logspace.Score {
	p.exchangeCount++
	p.changes = p.changes[:0]
	p.queue = append(p.queue[:0], request{lattice, edge})
	var gain logspace.Score
	for position := 0; position < len(p.queue); position++ {
		gain += p.decodeAgain(p.queue[position], position)
		if position == len(p.queue)-1 && len(p.queue) < maxChanges {
			p.offerFreedEvent()
		}
	}
	return gain
}

func (p *Problem) decodeAgain(next request, position int) logspace.Score {
	lattice := &p.Lattices[next.lattice]
	scores := p.scoreEdges(lattice, func(event *Event) logspace.Score {
		switch {
		case event.Owner == None || event.Owner == next.lattice:
			if position >= maxReassignmentDepth {
				return -event.Unexplained
			}
			// An event that the lattice releases may or may not find another owner.
			return event.Price + min(-event.Unexplained-event.Price, getStabilityBias(position))
		case event.lockedAt == p.exchangeCount || position >= maxReassignmentDepth:
			return logspace.Impossible
		}
		return event.Price - reassignmentPenalty
	})
	if next.edge != None && scores[next.edge].IsPossible() {
		scores[next.edge] += forcedEdgeBias
	}
	path := p.findBestPath(lattice, scores)
	p.changes = append(p.changes, change{next.lattice, lattice.Path})
	for _, index := range lattice.Path {
		if event := lattice.Edges[index].Event; event != None && p.Events[event].Owner == next.lattice {
			p.Events[event].Owner = None
		}
	}
	for _, index := range path {
		if lattice.Edges[index].Event == None {
			continue
		}
		event := &p.Events[lattice.Edges[index].Event]
		if event.Owner != None && !p.isQueued(event.Owner) {
			p.queue = append(p.queue, request{event.Owner, None})
		}
		event.Owner, event.lockedAt = next.lattice, p.exchangeCount
	}
	gain := p.scorePath(lattice, path) - p.scorePath(lattice, lattice.Path)
	lattice.Path = path
	return gain
}

// getStabilityBias is how much a lattice at a position of an exchange prefers events that need no further change.
func getStabilityBias(position int) logspace.Score {
	if position == 0 {
		return 0
	}
	return 8 * logspace.Bit
}

func (p *Problem) isQueued(lattice int32) bool {
	return slices.ContainsFunc(p.queue, func(queued request) bool { return queued.lattice == lattice })
}

// offerFreedEvent queues the best remaining bidder for the first event that the exchange left unexplained.
func (p *Problem) offerFreedEvent() {
	for _, changed := range p.changes {
		for _, index := range changed.oldPath {
			event := p.Lattices[changed.lattice].Edges[index].Event
			if event == None || p.Events[event].Owner != None || p.Events[event].Unexplained == 0 {
				continue
			}
			for _, bidder := range p.bids[p.Events[event].quote] {
				if bidder.posterior > 0 && !p.isQueued(bidder.lattice) {
					p.queue = append(p.queue, request{bidder.lattice, bidder.edge})
					return
				}
			}
		}
	}
}

// undoExchange restores the old paths. Afterwards p.changes holds the paths that the exchange had found.
func (p *Problem) undoExchange() {
	for _, changed := range p.changes {
		lattice := &p.Lattices[changed.lattice]
		p.setOwner(lattice, lattice.Path, None)
	}
	for index := range p.changes {
		changed := &p.changes[index]
		lattice := &p.Lattices[changed.lattice]
		lattice.Path, changed.oldPath = changed.oldPath, lattice.Path
		p.setOwner(lattice, lattice.Path, changed.lattice)
	}
}
