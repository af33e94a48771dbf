package load

import (
	"fmt"
	"slices"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/truth"
)

// AbsenceReport describes the Failure queries of a run in which some hosts had no agent.
type AbsenceReport struct {
	// Timely counts the answers with the right stated cause within TargetWait that lack no other host.
	Timely score.Ratio `json:"timely_stated_cause"`
	// Touching counts the queries whose true traces have a step on an absent host.
	Touching score.Ratio `json:"touching"`
	// PartialOthers counts the partial answers among the other queries.
	PartialOthers score.Ratio `json:"partial_others"`
}

// lacksOnly reports whether answer was not refused, and misses ranges of no host outside hosts.
func lacksOnly(answer *score.Answer, hosts []string) bool {
	return answer.Status != trace.Refused &&
		!slices.ContainsFunc(answer.Missing, func(missing trace.Missing) bool { return !slices.Contains(hosts, missing.Host) })
}

// touchesAny reports whether a selected trace has a step of a component on one of hosts.
func (t indexedTruth) touchesAny(selected []truth.StepRef, hosts []string) bool {
	for _, reference := range selected {
		for _, step := range t.traces[reference.Trace].Steps {
			if slices.Contains(hosts, t.componentHosts[step.From]) || slices.Contains(hosts, t.componentHosts[step.To]) {
				return true
			}
		}
	}
	return false
}

func summarizeAbsence(samples []*Sample) *AbsenceReport {
	report := &AbsenceReport{}
	for _, sample := range samples {
		report.Timely.AddTrial(sample.RightCauseOfPresentHosts && sample.Wait <= TargetWait)
		report.Touching.AddTrial(sample.TouchesAbsentHost)
		if !sample.TouchesAbsentHost {
			report.PartialOthers.AddTrial(sample.Status == trace.Partial)
		}
	}
	return report
}

func (r *AbsenceReport) String() string {
	return fmt.Sprintf("true traces with a step on an absent host: %v; partial answers among the others: %v\n"+
		"right stated cause within %v, lacking only absent hosts: %v\n", r.Touching, r.PartialOthers, TargetWait, r.Timely)
}
