package assign

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/infer/logspace"
)

const (
	// minAlternativePosterior is the posterior under the prices below which an edge is not tried. The odds of an
	// exchange between two lattices are about the square of this posterior.
	minAlternativePosterior = 5e-4
	// minExchangeOdds is the estimate of an exchange's odds, from the posteriors of both lattices, below which it is not
	// tried. It applies to a lattice whose own events all have at least minSettledPosterior.
	minExchangeOdds     = 1e-4
	minSettledPosterior = 0.5
	// minAlternativeGain is the change of the objective below which an exchange is not recorded.
	minAlternativeGain = -15 * logspace.Bit
	maxSweeps          = 4
	// exchangeBudget is the number of edge visits, per edge of the problem, that exchanges may spend.
	exchangeBudget = 100
)

// Alternative is another path of a lattice, which it takes in an exchange that was not accepted.
type Alternative struct {
	Path []int32
	// Odds is the probability of the exchange relative to the chosen solution.
	Odds float32
	// Partner is another lattice of the exchange, or None.
	Partner int32
	hash    uint64
}

// Improve tries the probable unchosen edges of each lattice that is not examined yet. It accepts the
// exchanges that improve the objective, and records the others in Lattice.Alternatives.
func (p *Problem) Improve() {
	p.collectBids()
	for range maxSweeps {
		for index := range p.Lattices {
			if !p.Lattices[index].Examined && p.Budget > 0 {
				p.examineLattice(int32(index))
			}
		}
	}
}

func (p *Problem) examineLattice(index int32) {
	lattice := &p.Lattices[index]
	candidates := p.listAlternativeEdges(lattice, index)
	for attempt := 0; len(candidates) > 0 && attempt < 8+len(lattice.Path); attempt++ {
		pathsMark := len(p.paths)
		gain := p.exchangePaths(index, candidates[0])
		if gain > 0 {
			for _, changed := range p.changes {
				p.Lattices[changed.lattice].Alternatives, p.Lattices[changed.lattice].Examined = nil, false
			}
			candidates = p.listAlternativeEdges(lattice, index)
			continue
		}
		// One exchange stands for every edge that takes one of the same events.
		tried := lattice.Edges[candidates[0]].Event
		candidates = slices.DeleteFunc(candidates, func(edge int32) bool {
			event := lattice.Edges[edge].Event
			return event == tried
		})
		p.undoExchange()
		if gain < minAlternativeGain || !p.recordAlternatives(gain) {
			p.paths = p.paths[:pathsMark]
		}
	}
	lattice.Examined = true
}

// listAlternativeEdges returns the probable edges that consume an event of another owner, most probable first.
func (p *Problem) listAlternativeEdges(lattice *Lattice, owner int32) []int32 {
	p.candidates = p.candidates[:0]
	for index, edge := range lattice.Edges {
		if edge.Event == None {
			continue
		}
		event := &p.Events[edge.Event]
		isUnexplained := event.Owner == None && event.Unexplained < 0
		// An uncontested event that the best path lacks is either unexplained or beyond the contested range.
		if event.Owner != owner && (isUnexplained || lattice.Posterior == nil || lattice.Posterior[index] >= minAlternativePosterior) {
			p.candidates = append(p.candidates, int32(index))
		}
	}
	if lattice.Posterior == nil || len(p.candidates) == 0 {
		return p.candidates
	}
	if lattice.isSettled() {
		p.candidates = slices.DeleteFunc(p.candidates, func(edge int32) bool {
			kept := p.findOwnerPosterior(lattice.Edges[edge].Event)
			return lattice.Posterior[edge]*(1-kept) < minExchangeOdds*kept
		})
	}
	slices.SortFunc(p.candidates, func(a, b int32) int {
		return cmp.Or(cmp.Compare(lattice.Posterior[b], lattice.Posterior[a]), cmp.Compare(a, b))
	})
	return p.candidates
}

// isSettled reports whether the prices favor each event of the chosen path.
func (l *Lattice) isSettled() bool {
	for _, edge := range l.Path {
		if (edge == 0 || l.Edges[edge].Event != None) && l.Posterior[edge] < minSettledPosterior {
			return false
		}
	}
	return true
}

// findOwnerPosterior returns the highest posterior of an edge for event in the lattice that owns it, or 0.
func (p *Problem) findOwnerPosterior(event int32) float32 {
	entry := &p.Events[event]
	for _, next := range p.bids[entry.quote] {
		if next.lattice == entry.Owner {
			return next.posterior
		}
	}
	return 0
}

// recordAlternatives adds the undone exchange to the lattices that it changed. It reports whether any of them
// did not have it yet.
func (p *Problem) recordAlternatives(gain logspace.Score) bool {
	var hash uint64
	p.changes = slices.DeleteFunc(p.changes, func(changed change) bool {
		lattice := &p.Lattices[changed.lattice]
		difference := hashEvents(lattice, changed.oldPath) - hashEvents(lattice, lattice.Path)
		hash += difference * uint64(2*changed.lattice+1)
		return difference == 0
	})
	recorded := false
	for position, changed := range p.changes {
		lattice := &p.Lattices[changed.lattice]
		alternative := Alternative{Path: changed.oldPath, Odds: float32(gain.Exp()), Partner: None, hash: hash}
		if len(p.changes) > 1 {
			alternative.Partner = p.changes[(position+len(p.changes)-1)%len(p.changes)].lattice
		}
		if !slices.ContainsFunc(lattice.Alternatives, func(other Alternative) bool { return other.hash == hash }) {
			if lattice.Alternatives == nil {
				lattice.Alternatives = p.allocateAlternatives()
			}
			lattice.Alternatives = append(lattice.Alternatives, alternative)
			recorded = true
		}
	}
	return recorded
}

// allocateAlternatives returns an empty list with capacity for the usual number.
func (p *Problem) allocateAlternatives() []Alternative {
	const capacity = 4
	start := len(p.alternatives)
	p.alternatives = slices.Grow(p.alternatives, capacity)[:start+capacity]
	return p.alternatives[start : start : start+capacity]
}

// HashEvent returns a hash whose sum identifies a set of events.
func HashEvent(event int32) uint64 {
	mixed := uint64(event+1) * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>29) * 0xbf58476d1ce4e5b9
}

// hashEvents hashes the set of events on a path.
func hashEvents(lattice *Lattice, path []int32) uint64 {
	var hash uint64
	for _, index := range path {
		if event := lattice.Edges[index].Event; event != None {
			hash += HashEvent(event)
		}
	}
	return hash
}

// scoreOwnEdges is scoreEdges for paths that may use only the events of owner.
func (p *Problem) scoreOwnEdges(lattice *Lattice, owner int32) []logspace.Score {
	return p.scoreEdges(lattice, func(event *Event) logspace.Score {
		if event.Owner != owner {
			return logspace.Impossible
		}
		return -event.Unexplained
	})
}

// scoreFreeEdges is scoreEdges for paths that may use only the events of the run at index and those without an owner.
func (p *Problem) scoreFreeEdges(index int, lattice *Lattice) []logspace.Score {
	return p.scoreEdges(lattice, func(event *Event) logspace.Score {
		if event.Owner != int32(index) && event.Owner != None {
			return logspace.Impossible
		}
		return -event.Unexplained
	})
}

func (p *Problem) findFreePath(index int, lattice *Lattice) []int32 {
	return p.findBestPath(lattice, p.scoreFreeEdges(index, lattice))
}

// ComputeFreeMarginals returns the probability of each edge of a new lattice for the run at index, without the events of other runs.
// The result is valid until the next call.
func (p *Problem) ComputeFreeMarginals(index int, lattice *Lattice) []float64 {
	scores := p.scoreFreeEdges(index, lattice)
	p.runViterbi(lattice, scores)
	marginals, _ := p.computeMarginals(lattice, scores)
	return marginals
}

// Improves reports whether a new lattice for the run at index has a better path than the present one, without the events of other runs.
func (p *Problem) Improves(index int, replacement *Lattice) bool {
	old := &p.Lattices[index]
	return p.scorePath(replacement, p.findFreePath(index, replacement)) > p.scorePath(old, old.Path)+logspace.Bit
}

// Replace substitutes a lattice by a new one for the same run, unless that explains the run's present
// events worse, even with those that have no owner. It reports whether it did.
func (p *Problem) Replace(index int, replacement Lattice) bool {
	old := &p.Lattices[index]
	replacement.Path = p.findBestPath(&replacement, p.scoreOwnEdges(&replacement, int32(index)))
	minScore := p.scorePath(old, old.Path) - logspace.Bit
	if p.scorePath(&replacement, replacement.Path) < minScore {
		// A far better path through unexplained events may have displaced the present one.
		replacement.Path = p.findFreePath(index, &replacement)
	}
	if p.scorePath(&replacement, replacement.Path) < minScore {
		return false
	}
	p.setOwner(old, old.Path, None)
	p.setOwner(&replacement, replacement.Path, int32(index))
	p.Budget += exchangeBudget * len(replacement.Edges)
	*old = replacement
	return true
}

// ComputeOwnMarginals considers the paths of a lattice that use only its own events. It returns the
// probability of each edge, valid until the next call on p, and of the chosen path, which it first
// replaces by the best of these paths.
func (p *Problem) ComputeOwnMarginals(index int) (edges []float64, path float64) {
	lattice := &p.Lattices[index]
	if len(lattice.Path) == len(lattice.Edges)-1 && p.findCertainPath(lattice, int32(index)) != nil {
		return chainMarginals[:len(lattice.Edges)], 1
	}
	scores := p.scoreOwnEdges(lattice, int32(index))
	p.setOwner(lattice, lattice.Path, None)
	lattice.Path = p.findBestPath(lattice, scores)
	p.setOwner(lattice, lattice.Path, int32(index))
	return p.computeMarginals(lattice, scores)
}
