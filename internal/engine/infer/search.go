package infer

import (
	"iter"
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// solveAssignment assigns the events with narrow lattices, and adapts the delays to what it finds.
func (p *problem) solveAssignment(extent *scope) {
	p.solver.WindowEventCount.Add(uint64(len(p.window.Events)))
	p.restoreSlowConditions()
	p.buildAll(narrowBeams)
	p.addTimerRoots(extent)
	p.buildMissing(narrowBeams)
	p.assignment.ResetPrices()
	if p.solver.greedy {
		p.assignment.Decode()
		return
	}
	for count := 1; ; count++ {
		p.assignment.BalancePrices(priceIterations / 2)
		p.assignment.CompletePosteriors()
		if p.solver.library.Disabled[program.LoadCondition] || !p.calibrateDelays() || count == maxCalibrations || !p.rebuildSlowed() {
			break
		}
		p.assignment.ResetPrices()
	}
	if p.rebuildCongested() {
		p.assignment.BalancePrices(priceIterations / 2)
		p.assignment.CompletePosteriors()
	}
	p.calibrateFaults()
	p.calibrateAborts()
	p.learnAssociations()
	p.addOrderEvidence()
	p.assignEvents()
	clear(p.widened)
}

// addRuns adds to a solved problem the runs that events of its window can start, unless it has them.
func (p *problem) addRuns(extent *scope, starts []*wire.Event) {
	oldCount, isRoot := len(p.roots), map[int32]bool{}
	for _, root := range p.roots {
		isRoot[root.Event] = true
	}
	for _, start := range starts {
		if index := p.window.FindEvent(start.Ref()); index != assign.None && !isRoot[index] {
			isRoot[index] = true
			p.addRoots(index, func(handler *program.Program) bool {
				return extent.waiting[start] || p.window.CanSendInFocus(&p.window.Events[index], handler, true)
			})
		}
	}
	if len(p.roots) == oldCount {
		return
	}
	p.buildMissing(narrowBeams)
	if p.solver.greedy {
		p.assignment.Decode()
		return
	}
	p.assignment.DecodeAdded(oldCount)
	for index := 0; index < len(p.coreRequests) && len(extent.waiting) > 0; index++ {
		delete(p.widened, p.coreRequests[index]) // the new runs are candidates too
	}
	p.improveAssignment()
	p.widenSearch()
}

func (p *problem) improveAssignment() {
	p.assignment.BalancePrices(priceIterations / 2)
	p.assignment.Improve()
}

// widenSearch searches more widely for the runs that are left without a good explanation.
func (p *problem) widenSearch() {
	p.eventRuns = p.eventRuns[:0]
	if p.solver.greedy || !p.hasFlaw() {
		return
	}
	if p.rebuildImplausible() {
		p.improveAssignment()
	}
	for count := 0; count < maxCandidateRounds && p.rebuildCandidateRuns(); count++ {
		p.improveAssignment()
	}
	if p.repairDeviations() {
		p.improveAssignment()
	}
	if p.maySearchWaits() && p.rebuildWaitingRuns() {
		p.improveAssignment()
	}
	p.eventRuns = p.eventRuns[:0]
}

// hasFlaw reports whether a run is implausible, or a message of the core unexplained.
func (p *problem) hasFlaw() bool {
	for run := range p.roots {
		if p.isImplausible(run) {
			return true
		}
	}
	return slices.ContainsFunc(p.coreRequests, p.isUnexplained)
}

// maySearchWaits reports whether what is still unexplained suggests a wait that the model lacks. After a search that was cut short, as in a
// failure storm, it does so only beside a disturbance.
func (p *problem) maySearchWaits() bool {
	cutCount := 0
	for _, isCut := range p.isCut {
		if isCut {
			cutCount++
		}
	}
	isCutShort := p.wideningWork >= p.budget || cutCount > maxCutRuns
	return !p.isDraft && (!isCutShort || !p.window.Host.Variant.Disturbance.IsZero())
}

func (p *problem) assignEvents() {
	p.assignment.BalancePrices(priceIterations)
	p.assignment.Decode()
	p.assignment.Improve()
}

func (p *problem) deviatesFromRule(run int) bool {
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
