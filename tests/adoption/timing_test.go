package adoption

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
)

func TestTimingNamesWhereASlowRequestWaitedAndWhatItLacks(t *testing.T) {
	t.Parallel()
	const delay = 80 * time.Millisecond
	delayRoute := func(route int, handle handler) handler {
		return func(a *activation) int {
			if int(a.route)%12 == route {
				a.now += delay
			}
			return handle(a)
		}
	}
	hasRoute := func(route int) func(*activation) bool {
		return func(a *activation) bool { return int(a.route)%12 == route && !hasFailed(a) }
	}
	audit, check := newLeaf(100*time.Microsecond, 25, statusConflict), newLeaf(time.Millisecond, 0, 0)
	o := scenario{
		components: "gateway Gateway a 8080 planner \n planner Planner a 8081 auditor store \n auditor Auditor a 8082 \n store Store b 8083",
		entries:    "gateway",
		profiled: map[string]handler{
			"Gateway": func(a *activation) int { return a.callPeer("Planner", "Reserve") },
			"Planner": func(a *activation) int {
				if a.callPeer("Auditor", "Audit") != statusOK {
					return statusConflict
				}
				return a.callPeer("Store", "Check")
			},
			"Auditor": audit, "Store": check,
		},
		production: map[string]handler{"Auditor": delayRoute(5, audit), "Store": delayRoute(8, check)},
	}.explainRequests(t)
	for route, components := range map[int][]string{5: {"auditor", "gateway", "planner"}, 8: {"store"}} {
		requirePercent(t, o.listResults(t, hasRoute(route)), "delays in "+components[0], func(r result) bool {
			longest := r.trace.Timing.Parts[0]
			return longest.Kind == trace.Processing && slices.Equal(longest.Components, components) && len(r.trace.Timing.Absent) == 0 &&
				longest.UsualNS > 0 && (time.Duration(longest.DurationNS-longest.UsualNS)-delay).Abs() < 5*time.Millisecond
		}, 90, 100)
	}
	requirePercent(t, o.listResults(t, hasFailed), "refusals that lack the check", func(r result) bool {
		return slices.ContainsFunc(r.trace.Timing.Absent, func(step trace.AbsentStep) bool { return step.Type == "Check" })
	}, 90, 100)
}
