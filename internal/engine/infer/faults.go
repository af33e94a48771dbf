package infer

import (
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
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
