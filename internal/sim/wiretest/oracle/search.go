package oracle

import (
	"fmt"
	"maps"
	"slices"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search"
)

// CheckSearch requires that result, a search of the answer's window, has the answer's failure messages, and the same
// failed calls among those with a key.
func (r *Review) CheckSearch(result *search.Result) {
	if !r.isComplete() {
		return
	}
	if result.Status != trace.Complete {
		r.checkMissing("search", result.Missing)
		return
	}
	statedCounts, foundCounts := map[string]int{}, map[string]int{} // of failure messages, by sender
	for _, finding := range result.Findings {
		if finding.Kind == "failure" {
			foundCounts[finding.From]++
		}
	}
	for _, stated := range r.answer.Traces {
		for _, step := range stated.Steps {
			if step.Kind == trace.KindCall && step.Fields["key"] != nil {
				r.checkCallFinding(&step, result.Findings)
			} else if step.Kind == trace.KindReply && step.Failure {
				statedCounts[step.From]++
			}
		}
		for _, gap := range stated.Gaps {
			if gap.FailureType != "" {
				statedCounts[gap.From]++
			}
		}
	}
	if !maps.Equal(statedCounts, foundCounts) {
		r.AddViolation("search: other failure messages than the traces", "found %v, and the traces have %v", foundCounts, statedCounts)
	}
}

func (r *Review) checkCallFinding(step *trace.Step, findings []search.Finding) {
	index := slices.IndexFunc(findings, func(finding search.Finding) bool {
		return finding.Type == step.Type && fmt.Sprint(finding.Fields) == fmt.Sprint(step.Fields)
	})
	switch {
	case index < 0 && (step.Outcome != "" || len(step.OutcomeCandidates) > 0 && step.OutcomeCandidates[0].Confidence < trace.Confident):
		r.AddViolation(fmt.Sprint("search: no finding for the outcomes ", listStatedOutcomes(step)), "%s %v", step.Type, step.Fields)
	case index >= 0 && findings[index].Possible != slices.Contains(listStatedOutcomes(step), trace.Answered) && len(step.OutcomeCandidates) > 0,
		index >= 0 && findings[index].Possible && len(step.OutcomeCandidates) == 0:
		r.AddViolation(fmt.Sprintf("search: finding with possible=%t for the outcomes %v", findings[index].Possible, listStatedOutcomes(step)), "%s %v", step.Type, step.Fields)
	case index >= 0 && step.Outcome == "" && len(step.OutcomeCandidates) == 0:
		r.AddViolation("search: "+findings[index].Kind+" finding for an answered call", "%s %v", step.Type, step.Fields)
	}
}
