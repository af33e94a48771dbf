package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/infer/assign"
	"kilntrace/internal/infer/delay"
	"kilntrace/internal/infer/lattice"
	"kilntrace/internal/infer/logspace"
)

const (
	// takingBias makes a wide search prefer the run's own events and unexplained ones.
	takingBias = 6 * logspace.Bit
	// maxSuspects is the number of runs that are searched again for one unexplained message.
	maxSuspects = 4
	// strainedTiming is the log density per tick of an extreme delay: once in 10,000 per millisecond.
	strainedTiming = -25 * logspace.Bit
)

// rebuildTroubled widens the lattices of the runs without a sound path, and of those that were
// active shortly before an unexplained message. It reports whether it replaced any.
func (p *problem) rebuildTroubled() bool {
	isSuspect := make([]bool, len(p.roots))
	for index := range p.window.Events {
		if p.isUnexplained(index) && !p.widened[int32(index)] {
			p.widened[int32(index)] = true
			for _, found := range p.listSuspects(&p.window.Events[index]) {
				isSuspect[found.run] = true
			}
		}
	}
	p.jobs = p.jobs[:0]
	for run, root := range p.roots {
		strained := p.isStrained(run) && !p.widened[root.Event]
		if strained {
			p.widened[root.Event] = true
		}
		if strained || isSuspect[run] {
			p.jobs = append(p.jobs, job{run: run, preference: p.makePreference(run, strained)})
		}
	}
	p.buildLattices(p.jobs, wideEffort)
	rebuilt := false
	for _, done := range p.jobs {
		if p.assignment.Replace(done.run, done.lattice) {
			p.labels[done.run], p.ceilings[done.run], rebuilt = done.labels, done.ceiling, true
		}
	}
	return rebuilt
}

// makePreference guides a run toward its own events and unexplained ones. Unless mayTakeAny is set, it
// excludes the events of other runs that the old lattice did not have.
func (p *problem) makePreference(run int, mayTakeAny bool) func(int32) logspace.Score {
	inLattice := make([]uint64, len(p.window.Events)/64+1)
	for _, edge := range p.assignment.Lattices[run].Edges {
		if edge.Event != assign.None {
			inLattice[edge.Event/64] |= 1 << (edge.Event % 64)
		}
	}
	return func(event int32) logspace.Score {
		switch entry := &p.assignment.Events[event]; {
		case entry.Owner == int32(run) || entry.Owner == assign.None && entry.Unexplained < 0:
			return 0
		case mayTakeAny || entry.Owner == assign.None || inLattice[event/64]>>(event%64)&1 != 0:
			return -takingBias
		}
		return logspace.Impossible
	}
}

// isStrained reports whether the chosen path of a run deviates from its rule or needs an extreme delay.
func (p *problem) isStrained(run int) bool {
	return p.deviates(run) || p.hasTimingBelow(run, strainedTiming)
}

func (p *problem) hasTimingBelow(run int, limit logspace.Score) bool {
	return slices.ContainsFunc(p.assignment.Lattices[run].Path, func(edge int32) bool {
		return p.labels[run][edge] != nil && p.labels[run][edge].TimingScore < limit
	})
}

// suspect is a run that could have sent a message, which follows its latest event by distance.
type suspect struct {
	run      int
	distance delay.Ticks
}

func (p *problem) listSuspects(unexplained *lattice.Event) []suspect {
	var suspects []suspect
	latest := unexplained.Time + unexplained.Uncertainty
	for run, root := range p.roots {
		start := &p.window.Events[root.Event]
		if start.Time-start.Uncertainty > latest || root.Programs[0].Summary.Sends[unexplained.Stream] == 0 {
			continue
		}
		previous := start.Time
		for event := range p.iterateEvents(run) {
			if time := p.window.Events[event].Time; time <= latest {
				previous = max(previous, time)
			}
		}
		suspects = append(suspects, suspect{run, latest - previous})
	}
	slices.SortFunc(suspects, func(a, b suspect) int { return cmp.Or(cmp.Compare(a.distance, b.distance), a.run-b.run) })
	return suspects[:min(len(suspects), maxSuspects)]
}
