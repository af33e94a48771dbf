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
	narrowBeam      = lattice.Beam{Width: int(tune("W", 12)), Margin: logspace.Score(tune("M", 14)) * logspace.Bit}
	wideBeam        = lattice.Beam{Width: int(tune("WW", 40)), Margin: logspace.Score(tune("WM", 22)) * logspace.Bit, Exhaustive: true}
	priceIterations = int32(tune("IT", 16))
)

const (
	// maxCalibrations bounds how often the lattices are rebuilt because delays are longer than assumed.
	maxCalibrations = 3
	// takingBias makes a wide search prefer the run's own and unexplained events.
	takingBias = 6 * logspace.Bit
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
	for range int(tune("R", 2)) {
		if !p.rebuildTroubled() {
			break
		}
		p.assignment.BalancePrices(priceIterations / 2)
		p.assignment.Improve()
		p.dump("rebuilt")
	}
}

func (p *problem) buildAll(beam lattice.Beam) {
	p.builder.Reset()
	p.builder.Beam, p.builder.Preference = beam, nil
	p.assignment.Lattices, p.labels = p.assignment.Lattices[:0], p.labels[:0]
	for _, root := range p.roots {
		built, labels := p.builder.Build(root)
		p.assignment.Lattices, p.labels = append(p.assignment.Lattices, built), append(p.labels, labels)
	}
	p.assignment.ResetPrices()
}

func (p *problem) assign() {
	p.assignment.BalancePrices(priceIterations)
	p.assignment.Decode()
	p.assignment.Improve()
	p.dump("assign")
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
		if !p.deviates(index) && !slices.ContainsFunc(unexplained, couldSend) {
			continue
		}
		p.builder.Preference = func(event int32) logspace.Score {
			if entry := &p.assignment.Events[event]; entry.Owner == int32(index) || entry.Owner == assign.None && entry.Unexplained < 0 {
				return 0
			}
			return -takingBias
		}
		if built, labels := p.builder.Build(root); p.assignment.Replace(index, built) {
			p.labels[index], rebuilt = labels, true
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
