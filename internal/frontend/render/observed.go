package render

import "kilntrace/internal/engine/trace"

// SelectObserved returns a copy of answer that holds only observed steps and gaps, for JSON output.
// It keeps the link from a reply to its call, which the wire proves, and drops every other link, each
// cause and each timeout. The result is therefore a list of steps rather than a tree.
func SelectObserved(answer *trace.Answer) *trace.Answer {
	result := *answer
	result.Selected = nil
	result.Traces = make([]trace.Trace, len(answer.Traces))
	for index, current := range answer.Traces {
		steps, gaps := []trace.Step{}, []trace.Gap{}
		for _, step := range current.Steps {
			if step.Label == trace.Observed {
				steps = append(steps, removeInference(step))
			}
		}
		for _, gap := range current.Gaps {
			if gap.Parent = nil; gap.Reason != trace.NotSent {
				gaps = append(gaps, gap)
			}
		}
		current.Steps = steps
		current.Gaps = gaps
		current.Cause = nil
		result.Traces[index] = current
	}
	return &result
}

func removeInference(step trace.Step) trace.Step {
	step.After = []string{}
	step.Alternatives = nil
	step.Confidence = 1
	step.Cause = ""
	step.CauseConfidence = 0
	step.CauseCandidates = nil
	step.Links = nil
	step.Recovered = false
	if step.Kind != trace.KindReply {
		step.Parent = nil
	}
	if hasInferredOutcome(&step) {
		step.Failure, step.Outcome, step.OutcomeCandidates = false, "", nil
	}
	return step
}

// hasInferredOutcome reports whether step is a failure that no packet proves.
func hasInferredOutcome(step *trace.Step) bool {
	return len(step.OutcomeCandidates) > 0 || step.Outcome == trace.Timeout || step.Outcome == trace.Aborted && step.Abort == nil ||
		step.Type == trace.UnknownType && step.Outcome == ""
}
