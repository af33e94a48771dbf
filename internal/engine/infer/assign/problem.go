// Package assign chooses one path through each of many lattices so that no event is used twice, and
// estimates how probable each choice is. It is independent of handlers and time.
package assign

import (
	"slices"

	"kilntrace/internal/engine/infer/logspace"
)

// The fixed nodes of a lattice, and the absent event, edge or lattice.
const (
	StartNode int32 = 0
	EndNode   int32 = 1
	None      int32 = -1
)

// Edge is a transition that consumes Event, unless that is None.
type Edge struct {
	From, To int32
	Event    int32
	Score    logspace.Score
}

// Lattice holds the candidate explanations of one run as paths from StartNode to EndNode.
type Lattice struct {
	// Edges is in topological order. Edges[0] leads from StartNode to EndNode without an event, so that
	// a path always exists.
	Edges     []Edge
	NodeCount int32
	// Path is the chosen path, as indexes into Edges.
	Path []int32
	// Alternatives holds the alternatives with other events; it is complete only if Examined is set.
	Alternatives []Alternative
	Examined     bool
	// IsContested: another lattice has an edge for one of its events. BalancePrices sets it.
	IsContested bool

	// Posterior is the probability of each edge under the prices. It may be nil unless IsContested is set.
	Posterior []float32
}

// Event is a message for which lattices compete.
type Event struct {
	// Unexplained is the score of leaving the event on no path.
	Unexplained logspace.Score
	// Price is added to the edges that consume the event, so that it is used once in expectation.
	Price logspace.Score
	// Owner is the lattice whose path consumes the event, or None.
	Owner int32

	quote      int32 // index into market.quotes
	lastBidder int32 // 1 + the latest lattice with an edge for the event, or 0
	lockedAt   int32 // exchange in which the event was last claimed
	seenAt     int32 // path on which the event was last seen
}

// bid is a lattice's most probable edge for an event.
type bid struct {
	lattice, edge int32
	posterior     float32
}

// bids holds the most probable bids of distinct lattices, in descending order.
type bids [3]bid

// Problem is a set of competing lattices.
type Problem struct {
	Lattices []Lattice
	Events   []Event
	// Budget is the number of edge visits left for exchanges.
	Budget int

	market
	sums                       []pathSums
	weights                    []float64
	posteriors, freePosteriors []float32 // storage of Lattice.Posterior, and its unused end
	scores                     []logspace.Score
	best                       []bestPath
	exchangeCount              int32
	pathCount                  int32
	paths                      []int32 // storage of all paths
	changes                    []change
	queue                      []request
	candidates                 []int32
	order                      []uint64
	lastEdges                  []int32       // by node
	alternatives               []Alternative // storage of Lattice.Alternatives
}

// Reset removes the lattices, and leaves eventCount events without an owner. It keeps the memory of p.
func (p *Problem) Reset(eventCount int) {
	p.Lattices = p.Lattices[:0]
	p.Events = slices.Grow(p.Events[:0], eventCount)[:eventCount]
	p.paths = p.paths[:0]
	clear(p.Events)
	for index := range p.Events {
		p.Events[index].Owner = None
	}
	p.exchangeCount = 0
	p.pathCount = 0
	p.alternatives = p.alternatives[:0]
	p.offered = p.offered[:0]
}

// resizeZeroed returns buffer with the given length and zeroed content.
func resizeZeroed[T any](buffer []T, length int) []T {
	buffer = slices.Grow(buffer[:0], length)[:length]
	clear(buffer)
	return buffer
}

// scorePath returns the contribution of a path to the objective, relative to leaving its events unexplained.
func (p *Problem) scorePath(lattice *Lattice, path []int32) logspace.Score {
	var total logspace.Score
	for _, index := range path {
		edge := &lattice.Edges[index]
		total += edge.Score
		if edge.Event != None {
			total -= p.Events[edge.Event].Unexplained
		}
	}
	return total
}
