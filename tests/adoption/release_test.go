package adoption

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/drift"
	"kilntrace/internal/model/deployment"
)

// rolloutComponents has the new release of Planner on a, and the old one on b. Only Store is on another host.
const rolloutComponents = `
	planner-new Planner a 8081 locks-a auditor store
	locks-a Locks a 8082
	auditor Auditor a 8083
	planner-old Planner b 8081 locks-b auditor-b store
	locks-b Locks b 8082
	auditor-b Auditor b 8083
	store Store c 8084`

func isOnNewHost(a *activation) bool { return a.component.Host == "a" }

func isOnOldHost(a *activation) bool { return !isOnNewHost(a) }

// newRolloutHandlers returns handlers in which a planner calls Auditor if hasAudit holds, and Store if hasStore is set.
func newRolloutHandlers(hasAudit func(*activation) bool, hasStore bool) map[string]handler {
	return map[string]handler{
		"Locks": newLeaf(time.Millisecond, 10, statusConflict), "Auditor": newLeaf(time.Millisecond, 6, statusConflict),
		"Store": newLeaf(200*time.Microsecond, 0, 0),
		"Planner": func(a *activation) int {
			if hasAudit(a) && a.callPeer("Auditor", "Audit") != statusOK || a.callPeer("Locks", "Reserve") != statusOK {
				return statusConflict
			} else if hasStore {
				return a.callPeer("Store", "Check")
			}
			return statusOK
		},
	}
}

func isNoRequest(*activation) bool { return false }

func (r result) hasTimingMismatch() bool { return r.hasMismatch(trace.TimingMismatch) }

func TestReleaseWithOtherHiddenCallsIsAMismatch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isProfiledWithAudit, isStale func(*activation) bool
		hasStore                     bool
		meanInterval                 time.Duration
	}{
		"added call":             {isNoRequest, isOnNewHost, true, 5 * time.Millisecond},
		"removed call":           {isAnyRequest, isOnOldHost, true, 5 * time.Millisecond},
		"added to a hidden run":  {isNoRequest, isOnNewHost, false, 5 * time.Millisecond},
		"removed from such runs": {isAnyRequest, isOnOldHost, false, 5 * time.Millisecond},
		"few requests":           {isNoRequest, isOnNewHost, true, 60 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := scenario{
				components: rolloutComponents, entries: "planner-new, planner-old", meanInterval: test.meanInterval,
				profiled: newRolloutHandlers(test.isProfiledWithAudit, test.hasStore), production: newRolloutHandlers(isOnNewHost, test.hasStore),
			}.explainRequests(t)
			stale := o.listResults(t, test.isStale)
			requirePercent(t, stale, "mismatches", result.hasTimingMismatch, 95, 100)
			requirePercent(t, stale, "confident wrong traces", func(r result) bool { return r.isConfident() && !r.hasRightCalls() }, 0, 1)
			requirePercent(t, o.listResults(t, hasFailed), "confident wrong causes", result.hasConfidentWrongCause, 0, 0)
			current := o.listResults(t, func(a *activation) bool { return !test.isStale(a) && !hasFailed(a) })
			requirePercent(t, current, "mismatches of the profiled release", result.hasTimingMismatch, 0, 0)
			requirePercent(t, current, "confident traces of the profiled release", result.isConfident, 90, 100)
			if faults := o.checkModel(t).Faults; len(faults) != 1 || !slices.Equal(faults[0].Hosts, []string{stale[0].component.Host}) {
				t.Errorf("the check finds %+v, expected the timing of host %s", faults, stale[0].component.Host)
			}
		})
	}
}

func (o *outcome) checkModel(t *testing.T) *drift.Report {
	var samples []drift.Sample
	span := timeline.Range{Start: int64(startTime + time.Second), End: int64(startTime + time.Second + trafficLength)}
	for host := 1; host < len(o.site.Hosts); host++ {
		samples = append(samples, drift.SelectSamples(deployment.HostIndex(host), span, int64(trafficLength))...)
	}
	report, err := drift.Check(t.Context(), o.engine, o.captures, samples, func() {})
	testutil.NoError(t, err)
	return report
}

func TestSlowMachineOrPeriodIsNoMismatch(t *testing.T) {
	t.Parallel()
	profiled := newRolloutHandlers(isNoRequest, true)
	slowDown := func(class string, addDelay func(*activation, time.Duration)) handler {
		return func(a *activation) int {
			start := a.now
			status := profiled[class](a)
			addDelay(a, a.now-start)
			return status
		}
	}
	for name, production := range map[string]map[string]handler{
		"slow machine": {
			"Locks":   slowDown("Locks", func(a *activation, usual time.Duration) { a.now += usual }),
			"Planner": slowDown("Planner", func(a *activation, _ time.Duration) { a.spendTime(150 * time.Microsecond) }),
		},
		"slow period": {"Locks": slowDown("Locks", func(a *activation, _ time.Duration) {
			if a.now > startTime+2500*time.Millisecond {
				a.spendTime(5 * time.Millisecond)
			}
		})},
		"stalls": {"Locks": slowDown("Locks", func(a *activation, _ time.Duration) {
			if a.random.IntN(3) == 0 {
				a.spendTime(5 * time.Millisecond)
			}
		})},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := scenario{components: rolloutComponents, entries: "planner-new", profiled: profiled, production: production}.explainRequests(t)
			requirePercent(t, o.listResults(t, isAnyRequest), "mismatches", result.hasTimingMismatch, 0, 0)
			if faults := o.checkModel(t).Faults; len(faults) > 0 {
				t.Errorf("the check finds %+v, expected nothing", faults)
			}
		})
	}
}

const rolloutStructure = `
handlers:
  - class: Planner
    trigger: SetRoute
    steps:
      - &reserve {call: {to: Locks, message: Reserve, cases: &refusal [{when: Conflict, steps: [{reply: Conflict}, {return: true}]}]}}
      - &check {call: {to: Store, message: Check}}
      - reply: Ok
  - class: Planner
    release: 1.10
    trigger: SetRoute
    steps: [{call: {to: Auditor, message: Audit, cases: *refusal}}, *reserve, *check, {reply: Ok}]
`

func TestModelHoldsBothReleasesOfARollout(t *testing.T) {
	t.Parallel()
	components := strings.NewReplacer("Planner a", "Planner@1.10 a", "Planner b", "Planner@1.9 b").Replace(rolloutComponents)
	for name, s := range map[string]scenario{
		"spans":                {},
		"structure":            {structure: rolloutStructure},
		"old release unstated": {edits: strings.NewReplacer(`"1.9"`, `""`)},
		"behind a proxy":       {components: "nginx Proxy c 8080 planner-new planner-old", entries: "nginx", untraced: []string{"Proxy"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.components, s.entries = s.components+components, cmp.Or(s.entries, "planner-new, planner-old")
			s.profiled = newRolloutHandlers(func(a *activation) bool { return a.component.Release == "1.10" }, true)
			s.profiled["Proxy"] = forwardCall
			o := s.explainRequests(t)
			succeeded := o.listResults(t, func(a *activation) bool { return !hasFailed(a) })
			requirePercent(t, succeeded, "right calls", result.hasRightCalls, 100, 100)
			requirePercent(t, succeeded, "confident traces", result.isConfident, 90, 100)
			requirePercent(t, o.listResults(t, hasFailed), "right causes", result.hasRightCause, 90, 100)
			requirePercent(t, o.listResults(t, hasFailed), "confident wrong causes", result.hasConfidentWrongCause, 0, 0)
			if report := o.checkModel(t); report.FindingCount > 0 || o.answer.Status != trace.Complete {
				t.Errorf("the answer is %s, and the check finds %+v", o.answer.Status, report)
			}
		})
	}
}

func TestAddedCallIsFoundAmongWidelyVaryingDelays(t *testing.T) {
	t.Parallel()
	newHandlers := func(hasAudit func(*activation) bool) map[string]handler {
		handlers := newRolloutHandlers(hasAudit, true)
		for _, class := range []string{"Locks", "Auditor"} {
			leaf := newLeaf(0, 10, statusConflict)
			handlers[class] = func(a *activation) int {
				a.now += time.Duration(a.random.ExpFloat64() * float64(3*time.Millisecond))
				return leaf(a)
			}
		}
		return handlers
	}
	for name, test := range map[string]struct{ isProfiledWithAudit, isStale func(*activation) bool }{
		"added": {isNoRequest, isOnNewHost}, "removed": {isAnyRequest, isOnOldHost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := scenario{
				components: rolloutComponents, entries: "planner-new, planner-old", meanInterval: 5 * time.Millisecond,
				profiled: newHandlers(test.isProfiledWithAudit), production: newHandlers(isOnNewHost),
			}.explainRequests(t)
			requirePercent(t, o.listResults(t, test.isStale), "mismatches", result.hasTimingMismatch, 70, 100)
			requirePercent(t, o.listResults(t, func(a *activation) bool { return !test.isStale(a) }), "other mismatches", result.hasTimingMismatch, 0, 0)
			if faults := o.checkModel(t).Faults; len(faults) != 1 {
				t.Errorf("the check finds %+v, expected the timing of one host", faults)
			}
		})
	}
}

func TestReleaseIsAMismatchWithLittleEvidenceNearTheRequest(t *testing.T) {
	t.Parallel()
	const releaseTime = startTime + 2*time.Second
	isAfterRelease := func(a *activation) bool { return a.now > releaseTime }
	isWellAfterRelease := func(a *activation) bool { return a.now > releaseTime+time.Second }
	withSlowStore := func(handlers map[string]handler) map[string]handler {
		handlers["Store"] = newLeaf(700*time.Millisecond, 0, 0)
		return handlers
	}
	for name, test := range map[string]struct {
		scenario
		isStale func(*activation) bool
		isOpen  bool
	}{
		"one request a second": {scenario: scenario{
			profiled: newRolloutHandlers(isNoRequest, true), production: newRolloutHandlers(isAnyRequest, true), meanInterval: time.Second, length: time.Minute,
		}, isStale: isAnyRequest},
		"slow handler": {scenario: scenario{
			profiled: withSlowStore(newRolloutHandlers(isNoRequest, true)), production: withSlowStore(newRolloutHandlers(isAnyRequest, true)),
		}, isStale: isAnyRequest},
		"recently removed call": {scenario: scenario{
			profiled: newRolloutHandlers(isAnyRequest, true), production: newRolloutHandlers(func(a *activation) bool { return !isAfterRelease(a) }, true),
		}, isStale: isWellAfterRelease},
		"recently added call": {scenario: scenario{ // TestSlowMachineOrPeriodIsNoMismatch has equal timing
			profiled: newRolloutHandlers(isNoRequest, true), production: newRolloutHandlers(isAfterRelease, true),
		}, isStale: isWellAfterRelease, isOpen: true},
		"rare call": {scenario: scenario{
			profiled: newRolloutHandlers(isNoRequest, true), production: newRolloutHandlers(func(a *activation) bool { return a.random.IntN(5) == 0 }, true),
		}, isStale: isAnyRequest, isOpen: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.components, test.entries = rolloutComponents, "planner-new"
			stale := test.explainRequests(t).listResults(t, func(a *activation) bool { return test.isStale(a) && !hasFailed(a) })
			missedCount := len(slices.DeleteFunc(slices.Clone(stale), func(r result) bool { return r.hasTimingMismatch() || r.hasRightCalls() }))
			check := func(t testing.TB) {
				if missedCount*10 > len(stale) {
					t.Errorf("%d of %d traces lack a call and a mismatch, expected at most 10%%", missedCount, len(stale))
				}
			}
			if test.isOpen {
				testutil.ExpectFailure(t, "stale-timing", check)
			} else {
				check(t)
			}
		})
	}
}
