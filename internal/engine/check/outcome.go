package check

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/trace"
)

const (
	answeredOutcome    = "answered"
	confidentThreshold = 0.99
)

// checkOutcomeCandidates verifies that the candidates of step are distinct outcomes of a call, in descending order from its
// stated outcome, and that neither it nor its cause has candidates if that cause is confident.
func (c *traceChecker) checkOutcomeCandidates(step *trace.Step) *Violation {
	candidates := step.OutcomeCandidates
	if step.CauseConfidence >= confidentThreshold {
		if cause := c.nodes[step.Cause]; len(candidates) > 0 || c.isStep(cause) && len(c.trace.Steps[cause].OutcomeCandidates) > 0 {
			return newViolation(Contradiction, "cause %q has confidence %v, but rests on a call with outcome_candidates", step.Cause, step.CauseConfidence)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	isValid, sum := step.Kind == kindCall && len(candidates) > 1 && candidates[0].Outcome == cmp.Or(step.Outcome, answeredOutcome), 0.0
	for index, candidate := range candidates {
		sum += candidate.Confidence
		isValid = isValid && candidate.Confidence > 0 && !slices.ContainsFunc(candidates[:index], func(earlier trace.OutcomeCandidate) bool {
			return earlier.Outcome == candidate.Outcome || earlier.Confidence < candidate.Confidence
		})
	}
	if !isValid || !isProbability(sum-1e-9) {
		return newViolation(Malformed, "a %s with outcome %q has outcome_candidates %v", step.Kind, step.Outcome, candidates)
	}
	return nil
}
