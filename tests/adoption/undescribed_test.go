package adoption

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
)

const cacheStructure = `
handlers:
  - class: Planner
    trigger: SetRoute
    steps:
      - choice:
          - []
          - - call:
                to: Cache
                message: Get
                timeout_ms: 100
                cases: [{when: timeout, steps: [{reply: ServerError}, {return: true}]}]
      - call: {to: Locks, message: Reserve, cases: [{when: Conflict, steps: [{reply: Conflict}, {return: true}]}]}
      - reply: Ok
  - {class: Cache, trigger: Get, steps: [{reply: Value}]}
`

func (r result) hasFailedCall() bool {
	return slices.ContainsFunc(r.trace.Steps, func(step trace.Step) bool { return step.Outcome != "" })
}

func (r result) hasMismatch(reason string) bool {
	return slices.ContainsFunc(r.trace.Mismatches, func(found trace.Mismatch) bool { return found.Reason == reason })
}

func TestUndescribedCallShowsInItsTraces(t *testing.T) {
	t.Parallel()
	usesCache := func(a *activation) bool { return a.route%2 == 0 }
	newPlanner := func(cacheErrorPeriod int) handler {
		return func(a *activation) int {
			if usesCache(a) {
				if a.callPeer(cacheClass, "Get"); cacheErrorPeriod > 0 && a.route%cacheErrorPeriod == 0 {
					a.calls[0].status = statusServerError
					return statusServerError
				}
			}
			return a.callPeer("Locks", "Reserve")
		}
	}
	locks := newLeaf(time.Millisecond, 5, statusConflict)
	traced := map[string]handler{"Planner": newPlanner(0), "Locks": locks, cacheClass: newLeaf(100*time.Microsecond, 0, 0)}
	untraced := map[string]handler{"Planner": func(a *activation) int { return a.callPeer("Locks", "Reserve") }, "Locks": locks}
	for name, s := range map[string]scenario{
		"in no input":      {profiled: untraced},
		"in the spans":     {profiled: traced},
		"in the structure": {profiled: untraced, structure: cacheStructure},
		"in both":          {profiled: traced, structure: cacheStructure},
		"without ports":    {profiled: untraced, edits: strings.NewReplacer("ports: [6379], ", "")},
		"not among peers":  {profiled: untraced, edits: strings.NewReplacer("locks, redis", "locks")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.components, s.entries = "planner Planner a 8081 locks redis \n locks Locks b 8082 \n redis Cache c 6379", "planner"
			s.production, s.meanInterval = map[string]handler{"Planner": newPlanner(14), cacheClass: traced[cacheClass]}, 20*time.Millisecond
			o := s.explainRequests(t)
			if s.structure != "" || s.profiled[cacheClass] != nil {
				o.requireWarning(t, "cannot be observed")
			}
			if o.answer.Status != trace.Partial || !strings.Contains(o.answer.Missing[0].Detail, "redis on port 6379") {
				t.Errorf("the answer is %s, and misses %v", o.answer.Status, o.answer.Missing)
			}
			withCall := o.listResults(t, usesCache)
			requirePercent(t, withCall, "mismatches", func(r result) bool { return r.hasMismatch(trace.UndescribedTraffic) }, 100, 100)
			requirePercent(t, withCall, "confident traces with the call", result.isConfident, 0, 0)
			requirePercent(t, o.listResults(t, isAnyRequest), "failed calls", result.hasFailedCall, 0, 0)
			requirePercent(t, o.listResults(t, func(a *activation) bool { return !usesCache(a) }), "confident traces without it", result.isConfident, 80, 100)
			refused := o.listResults(t, func(a *activation) bool { return a.status == statusConflict })
			requirePercent(t, refused, "right causes", result.hasRightCause, 100, 100)
			requirePercent(t, refused, "confident causes", result.hasConfidentCause, 80, 100)
			requirePercent(t, o.listResults(t, hasFailed), "confident wrong causes", result.hasConfidentWrongCause, 0, 0)
		})
	}
}

func TestRequiredCallThatCannotBeObservedIsNotAborted(t *testing.T) {
	t.Parallel()
	const structure = `handlers:
  - class: Planner
    trigger: Reserve
    steps:
      - call: {to: Cache, message: Get, cases: [{when: aborted, steps: [{reply: Conflict}, {return: true}]}]}
      - call: {to: Locks, message: Check, cases: [{when: Conflict, steps: [{reply: Conflict}, {return: true}]}]}
      - reply: Ok
  - {class: Cache, trigger: Get, steps: [{reply: Value}]}`
	for _, locksHost := range []string{"a", "b"} {
		o := scenario{
			components: "gateway Gateway a 8080 planner \n planner Planner a 8081 locks redis \n redis Cache c 6379 \n locks Locks " + locksHost + " 8082",
			entries:    "gateway", structure: structure,
			profiled: map[string]handler{
				"Gateway": func(a *activation) int { return a.callPeer("Planner", "Reserve") },
				"Planner": func(a *activation) int { a.callPeer(cacheClass, "Get"); return a.callPeer("Locks", "Check") },
				"Locks":   newLeaf(time.Millisecond, 5, statusConflict), cacheClass: newLeaf(100*time.Microsecond, 0, 0),
			},
		}.explainRequests(t)
		requirePercent(t, o.listResults(t, isAnyRequest), "failed calls", result.hasFailedCall, 0, 0)
		requirePercent(t, o.listResults(t, hasFailed), "right causes", result.hasRightCause, 100, 100)
	}
}

func TestOtherProtocolOnADescribedPortMakesTheAnswerPartial(t *testing.T) {
	t.Parallel()
	o := scenario{
		components: "planner Planner a 8081 redis \n redis Cache c 8089", entries: "planner",
		profiled: map[string]handler{"Planner": newLeaf(time.Millisecond, 5, statusConflict)},
		production: map[string]handler{
			"Planner": func(a *activation) int { return a.callPeer(cacheClass, "Get") }, cacheClass: newLeaf(100*time.Microsecond, 0, 0),
		},
	}.explainRequests(t)
	if o.answer.Status != trace.Partial {
		t.Errorf("the answer is %s, expected partial", o.answer.Status)
	}
	requirePercent(t, o.listResults(t, isAnyRequest), "confident traces", result.isConfident, 0, 0)
}
