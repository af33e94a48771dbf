package infer

import (
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
)

// faultSite is a failure reply at one component.
type faultSite struct {
	program     *program.Program
	instruction *program.Instruction
}

// calibrateFaults refines the factor by which the lattices raised all faults of a window. Each failure reply gets a
// factor of its own, from how often it originated a failure in the other runs: the mean of a gamma posterior whose
// prior has the window's factor as its mean and the weight of one fault.
func (p *problem) calibrateFaults() {
	if p.window.FaultScore == 0 {
		return
	}
	replyCounts, faultCounts := make([]float64, len(p.window.Host.Programs)), map[faultSite]float64{}
	for run, labels := range p.labels {
		for edge, posterior := range p.assignment.Lattices[run].Posterior {
			label := labels[edge]
			if label == nil || label.Instruction == nil || label.Instruction.Operation != program.Reply {
				continue
			}
			replyCounts[label.Program.Index] += float64(posterior)
			if label.IsFault && posterior > 0.5 {
				faultCounts[faultSite{label.Program, label.Instruction}]++
			}
		}
	}
	for run, labels := range p.labels {
		for edge, label := range labels {
			// A hidden fault that the learner only assumes stands for any run that lacks a path, so its count would confirm itself.
			if label == nil || !label.IsFault || label.Event == assign.None && isGuessedStep(label) {
				continue
			}
			count := faultCounts[faultSite{label.Program, label.Instruction}]
			if p.assignment.Lattices[run].Posterior[edge] > 0.5 {
				count--
			}
			applied := p.window.ScoreFault(label.Instruction)
			expected := float64(replyCounts[label.Program.Index] * label.Instruction.Share)
			fitted := logspace.Log((count + 1) / (expected + (-applied).Exp()))
			p.assignment.Lattices[run].Edges[edge].Score += min(max(fitted, 0), label.Instruction.MaxFaultScore) - applied
		}
	}
}

// calibrateAborts raises the score of each hidden abort by the aborts of the same callee in the other runs and on the wire: a
// component that is down refuses all its callers. Only an abort that is nearly certain counts, since those of one handler would confirm each other.
func (p *problem) calibrateAborts() {
	var counts map[deployment.ComponentIndex]int
	isCounted := func(run, edge int) bool { return p.assignment.Lattices[run].Posterior[edge] > minCertainAbortPosterior }
	p.visitAborts(func(run, edge int, callee deployment.ComponentIndex) {
		if counts == nil {
			counts = map[deployment.ComponentIndex]int{}
		}
		if isCounted(run, edge) {
			counts[callee]++
		}
	})
	if counts == nil {
		return
	}
	for index := range p.window.Events {
		if event := &p.window.Events[index]; event.IsOutbound && event.IsConnectionFailure() {
			counts[event.From]++
		}
	}
	p.visitAborts(func(run, edge int, callee deployment.ComponentIndex) {
		count := counts[callee]
		if isCounted(run, edge) {
			count--
		}
		p.assignment.Lattices[run].Edges[edge].Score += logspace.Log(float64(1 + abortCountWeight*count))
	})
}

func (p *problem) visitAborts(visit func(run, edge int, callee deployment.ComponentIndex)) {
	for run, labels := range p.labels {
		for edge, label := range labels {
			if label != nil && label.Action == lattice.Abort && !label.IsDowntime {
				visit(run, edge, label.To)
			}
		}
	}
}
