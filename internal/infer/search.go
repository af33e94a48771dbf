package infer

import (
	"iter"
	"slices"

	"kilntrace/internal/infer/assign"
	"kilntrace/internal/infer/delay"
	"kilntrace/internal/infer/lattice"
	"kilntrace/internal/infer/logspace"
	"kilntrace/internal/infer/program"
)

var (
	narrowBeam      = lattice.Beam{Width: int(tune("W", 12)), Margin: logspace.Score(tune("M", 12)) * logspace.Bit}
	wideBeam        = lattice.Beam{Width: int(tune("WW", 40)), Margin: logspace.Score(tune("WM", 26)) * logspace.Bit, Exhaustive: true}
	priceIterations = int32(tune("IT", 16))
)

const (
	// maxCalibrations bounds how often the lattices are rebuilt because delays are longer than assumed.
	maxCalibrations = 3
	// exchangeBudget is the number of edge visits, per edge of the problem, that exchanges may spend.
	exchangeBudget = 200
)

// solve assigns the events with narrow lattices, adapts the delays to what it finds, and then searches
// more widely for the runs that are left without a good explanation.
func (p *problem) solve() {
	p.buildAll(narrowBeam)
	if p.solver.greedy {
		p.assignment.Decode()
		return
	}
	for range maxCalibrations {
		if p.solver.library.Disabled[program.LoadCondition] {
			break
		}
		p.assignment.BalancePrices(priceIterations / 2)
		p.assignment.Decode()
		if !p.calibrate() {
			p.rescoreTimings()
			break
		}
		p.buildAll(narrowBeam)
	}
	p.assign()
	if p.rebuildTroubled() {
		p.assign()
	}
}

func (p *problem) buildAll(beam lattice.Beam) {
	p.builder.Reset()
	p.builder.Beam = beam
	p.assignment.Lattices, p.labels = p.assignment.Lattices[:0], p.labels[:0]
	for index := range p.assignment.Events {
		p.assignment.Events[index].Price = 0
	}
	for _, root := range p.roots {
		built, labels := p.builder.Build(root)
		p.assignment.Lattices, p.labels = append(p.assignment.Lattices, built), append(p.labels, labels)
	}
}

func (p *problem) assign() {
	p.assignment.Budget = 0
	for index := range p.assignment.Lattices {
		p.assignment.Budget += exchangeBudget * len(p.assignment.Lattices[index].Edges)
	}
	p.assignment.BalancePrices(priceIterations)
	p.assignment.Decode()
	p.assignment.Improve(func(int) bool { return true })
}

// rebuildTroubled widens the lattices of the runs that deviate from their rule, or that were active at an
// unexplained message which they could have sent. It reports whether there was any.
func (p *problem) rebuildTroubled() bool {
	var unexplained []*lattice.Event
	for index := range p.window.Events {
		if p.isUnexplained(index) {
			unexplained = append(unexplained, &p.window.Events[index])
		}
	}
	p.builder.Beam = wideBeam
	rebuilt := false
	for index, root := range p.roots {
		start, summary := &p.window.Events[root.Event], &root.Programs[0].Summary
		end := p.findLatestActivity(start, summary)
		if end == delay.MaxTicks {
			end = p.findPathEnd(index) + 4*min(summary.Reach, delay.MaxTicks/4)
		}
		couldSend := func(event *lattice.Event) bool {
			return summary.Sends[event.Stream] > 0 && event.Time >= start.Time-start.Uncertainty && event.Time <= end+10*delay.Millisecond
		}
		if p.deviates(index) || slices.ContainsFunc(unexplained, couldSend) {
			p.assignment.Lattices[index], p.labels[index] = p.builder.Build(root)
			rebuilt = true
		}
	}
	return rebuilt
}

func (p *problem) deviates(run int) bool {
	path := p.assignment.Lattices[run].Path
	last := p.labels[run][path[len(path)-1]]
	return last != nil && last.Action == lattice.Deviate
}

// findPathEnd returns the time of the last event or reply on the chosen path of a run.
func (p *problem) findPathEnd(run int) delay.Ticks {
	end := p.window.Events[p.roots[run].Event].Time
	for event := range p.iterateEvents(run) {
		end = max(end, p.window.Events[event].Time)
	}
	return end
}

// iterateEvents yields the wire events on the chosen path of a run, with their replies.
func (p *problem) iterateEvents(run int) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for _, edge := range p.assignment.Lattices[run].Path {
			label := p.labels[run][edge]
			if label == nil || label.Event == assign.None {
				continue
			}
			if partner := p.window.Events[label.Event].Partner; !yield(label.Event) || partner != assign.None && !yield(partner) {
				return
			}
		}
	}
}
