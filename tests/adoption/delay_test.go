package adoption

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
)

func TestDelayOfAHiddenStepIsNotAssignedToOneComponent(t *testing.T) {
	t.Parallel()
	const delay = 80 * time.Millisecond
	isDelayed := func(a *activation) bool { return a.route%12 == 5 }
	for name, callees := range map[string][]string{
		"before a captured call": {"Auditor", "Store"}, "after one": {"Store", "Auditor"}, "in a hidden run": {"Auditor"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			audit := newLeaf(100*time.Microsecond, 10, statusConflict)
			o := scenario{
				components: "gateway Gateway a 8080 planner \n planner Planner a 8081 auditor store \n auditor Auditor a 8082 \n store Store b 8083",
				entries:    "gateway",
				profiled: map[string]handler{
					"Gateway": func(a *activation) int { return a.callPeer("Planner", "Reserve") },
					"Planner": func(a *activation) int {
						for _, class := range callees {
							if a.callPeer(class, map[string]string{"Auditor": "Audit", "Store": "Check"}[class]) != statusOK {
								return statusConflict
							}
						}
						return statusOK
					},
					"Auditor": audit, "Store": newLeaf(time.Millisecond, 10, statusConflict),
				},
				production: map[string]handler{"Auditor": func(a *activation) int {
					if isDelayed(a) {
						a.now += delay
					}
					return audit(a)
				}},
			}.explainRequests(t)
			succeeded := o.listResults(t, func(a *activation) bool { return isDelayed(a) && !hasFailed(a) })
			requirePercent(t, succeeded, "right calls", result.hasRightCalls, 90, 100)
			requirePercent(t, succeeded, "delays with all candidates", func(r result) bool {
				delays := r.trace.UnexplainedDelays
				return len(delays) == 1 && slices.Equal(delays[0].Components, []string{"auditor", "gateway", "planner"})
			}, 90, 100)
			requirePercent(t, o.listResults(t, isDelayed), "confident wrong traces", func(r result) bool { return r.isConfident() && !r.hasRightCalls() }, 0, 0)
			requirePercent(t, o.listResults(t, isDelayed), "confident stalls", func(r result) bool {
				return slices.ContainsFunc(r.trace.Steps, func(step trace.Step) bool {
					return slices.ContainsFunc(step.Links, func(link trace.Link) bool { return link.Relation == trace.Stall && link.Confidence >= 0.9 })
				})
			}, 0, 0)
			requirePercent(t, o.listResults(t, hasFailed), "confident wrong causes", result.hasConfidentWrongCause, 0, 0)
		})
	}
}
