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
	p.builder.Beam = wideBeam
	rebuilt := false
	inLattice := make([]int, len(p.window.Events)) // 1 + the last run whose old lattice has the event
	for run, root := range p.roots {
		strained := p.isStrained(run) && !p.widened[root.Event]
		if !strained && !isSuspect[run] {
			continue
		}
		if p.budget < 0 {
			p.ceilings[run] = min(p.ceilings[run], strainedConfidence)
			continue
		}
		p.widened[root.Event] = p.widened[root.Event] || strained
		for _, edge := range p.assignment.Lattices[run].Edges {
			if edge.Event != assign.None {
				inLattice[edge.Event] = run + 1
			}
		}
		p.builder.Preference = func(event int32) logspace.Score {
			switch entry := &p.assignment.Events[event]; {
			case entry.Owner == int32(run) || entry.Owner == assign.None && entry.Unexplained < 0:
				return 0
			case strained || entry.Owner == assign.None || inLattice[event] == run+1:
				return -takingBias
			}
			return logspace.Impossible
		}
		built, labels := p.builder.Build(root)
		work, _ := p.builder.Work()
		if p.budget -= work; p.assignment.Replace(run, built) {
			p.labels[run], rebuilt = labels, true
		}
	}
	return rebuilt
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
