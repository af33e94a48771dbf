package adoption

import (
	"testing"
	"time"
)

func TestStructureWithoutRemoteCallsDoesNoHarm(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]scenario{
		"call graph": {structureName: "calls.dot", structure: `digraph callgraph {
			"(*site.Gateway).SetRoute" -> "(*net/http.Client).Do"
			"(*site.Planner).Reserve" -> "(*net/http.Client).Do"
			"(*site.Locks).Check" -> "(*sync.Mutex).Lock"
		}`},
		"handlers": {structure: `handlers:
  - {class: Gateway, trigger: SetRoute, steps: [{choice: [[{reply: Ok}], [{reply: Conflict}]]}]}
  - {class: Planner, trigger: Reserve, steps: [{choice: [[{reply: Ok}], [{reply: Conflict}]]}]}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.components, s.entries = "gateway Gateway a 8080 planner \n planner Planner a 8081 locks \n locks Locks b 8082", "gateway"
			s.profiled = map[string]handler{
				"Gateway": func(a *activation) int { return a.callPeer("Planner", "Reserve") },
				"Planner": func(a *activation) int { return a.callPeer("Locks", "Check") },
				"Locks":   newLeaf(time.Millisecond, 5, statusConflict),
			}
			o := s.explainRequests(t)
			o.requireWarning(t, "lacks")
			requirePercent(t, o.listResults(t, isAnyRequest), "right calls", result.hasRightCalls, 100, 100)
			requirePercent(t, o.listResults(t, hasFailed), "right causes", result.hasRightCause, 100, 100)
			requirePercent(t, o.listResults(t, hasFailed), "confident causes", result.hasConfidentCause, 90, 100)
		})
	}
}
