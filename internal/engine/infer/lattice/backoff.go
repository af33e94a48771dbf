package lattice

import (
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
)

// failInBackoff appends the successors in which the call of s, with label, fails at once, since its client does not connect to the
// receiver of route.
func (b *Builder) failInBackoff(at *sendInstruction, s *state, route *blockedRoute, label *Label, result []state) []state {
	label.Outcome = program.Aborted
	score := route.score + logspace.Log(s.clock.computeShareWithin(at.conditions, route.start, route.end))
	bestScore := logspace.Impossible // the abort is certain, so only its handling has a probability
	for index := range at.instruction.Aborts {
		bestScore = max(bestScore, at.instruction.Aborts[index].Score)
	}
	for index := range at.instruction.Aborts {
		failed, outcome := *s, &at.instruction.Aborts[index]
		failed.addScore(score + outcome.Score - bestScore)
		if failed.applyOutcome(outcome, true, failed.clock.estimateTime()) {
			failed.assignUnknownFields(outcome.Bindings)
		}
		result = b.addSuccessor(result, &failed, assign.None, label)
	}
	return result
}
