package infer

import (
	"iter"

	"kilntrace/internal/infer/assign"
	"kilntrace/internal/infer/lattice"
	"kilntrace/internal/infer/logspace"
	"kilntrace/internal/infer/program"
)

var (
	narrowBeam = lattice.Beam{Width: 40, OuterWidth: 8, Margin: 13 * logspace.Bit}
	// minimalBeam takes over when the work budget is spent.
	minimalBeam = lattice.Beam{Width: 8, OuterWidth: 4, Margin: 10 * logspace.Bit}
	wideBeam    = lattice.Beam{Width: 64, OuterWidth: 16, Margin: 22 * logspace.Bit, Exhaustive: true}
)

const (
	// maxCalibrations bounds how often the lattices are rebuilt because delays are longer than assumed.
	maxCalibrations = 3
	// maxWidenings bounds the rounds of wider searches.
	maxWidenings    = 2
	priceIterations = 16
	// baseBudget and budgetPerRun bound the work of building lattices, in executed states.
	baseBudget   = 500_000
	budgetPerRun = 400
)

// solve assigns the events with narrow lattices, adapts the delays to what it finds, and then searches
// more widely for the runs that are left without a good explanation.
func (p *problem) solve() {
	p.buildAll(narrowBeam)
	if p.solver.greedy {
		p.assignment.Decode()
		return
	}
	for round := 1; ; round++ {
		p.assignment.BalancePrices(priceIterations / 2)
		if p.solver.library.Disabled[program.LoadCondition] || !p.calibrate() || round == maxCalibrations {
			break
		}
		p.buildAll(narrowBeam)
	}
	p.learnAssociations()
	p.assign()
	p.widened = map[int32]bool{}
	for range maxWidenings {
		if !p.rebuildTroubled() {
			break
		}
		p.assignment.BalancePrices(priceIterations / 2)
		p.assignment.Improve()
	}
}

func (p *problem) buildAll(beam lattice.Beam) {
	p.builder.Reset()
	p.builder.Preference = nil
	p.assignment.Lattices, p.labels = p.assignment.Lattices[:0], p.labels[:0]
	p.ceilings, p.budget = p.ceilings[:0], baseBudget
	for _, root := range p.roots {
		ceiling := float32(1)
		if p.builder.Beam = beam; p.budget < 0 {
			p.builder.Beam, ceiling = minimalBeam, strainedConfidence
		}
		built, labels := p.builder.Build(root)
		work, isExhausted := p.builder.Work()
		if isExhausted {
			ceiling = unknownConfidence
		}
		p.ceilings, p.budget = append(p.ceilings, ceiling), p.budget+budgetPerRun-work
		p.assignment.Lattices, p.labels = append(p.assignment.Lattices, built), append(p.labels, labels)
	}
	p.assignment.ResetPrices()
}

func (p *problem) assign() {
	p.assignment.BalancePrices(priceIterations)
	p.assignment.Decode()
	p.assignment.Improve()
}

func (p *problem) deviates(run int) bool {
	path := p.assignment.Lattices[run].Path
	last := p.labels[run][path[len(path)-1]]
	return last != nil && last.Action == lattice.Deviate
}

// iterateEvents yields the wire events on the chosen path of a run, with their replies.
func (p *problem) iterateEvents(run int) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for _, edge := range p.assignment.Lattices[run].Path {
			label := p.labels[run][edge]
			if label == nil {
				continue
			}
			for event := label.Event; event != assign.None; event = p.window.Events[event].Next {
				if partner := p.window.Events[event].Partner; !yield(event) || partner != assign.None && !yield(partner) {
					return
				}
			}
		}
	}
}
