package infer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// newOptionalLockHost returns a host whose front refuses 2% of the requests by itself, and checks the lock for callShare of the others.
// The profile has no abort.
func newOptionalLockHost(t *testing.T, callShare float64) *cachingHost {
	return &cachingHost{newOriginHost(t, func(front, lock *model.Rule) {
		check := front.Steps[0]
		check.Count, check.Outcomes = int(980*callShare), check.Outcomes[:1]
		check.Cases = []model.Case{{When: model.TimeoutOutcome, Steps: check.Cases[0].Steps}}
		check.Timeout, check.Outcomes = front.Steps[1].Timeout, append(check.Outcomes, model.Outcome{Reply: model.TimeoutOutcome})
		if callShare < 1 {
			check = model.Step{Operation: model.Choice, Branches: [][]model.Step{{}, {check}}, Decisions: []model.Decision{{Counts: []int{980 - check.Count, check.Count}}}}
		}
		exit := newExitStep(newDecision(false, "", 20, 1000))
		exit.Branches[1][0].Count, front.Steps[2].Count = 20, 980
		front.Count, front.Steps, lock.Steps = 1000, []model.Step{exit, check, front.Steps[2]}, lock.Steps[0].Branches[0]
	}), map[timeline.Tile]*Solution{}}
}

func TestKilledHiddenCalleeIsStatedOnlyIfItsCallsKeepFailing(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		h := newOptionalLockHost(t, 1)
		var failures []*wire.Event
		for index := range int64(100) {
			if trigger := h.addEvent(index*20_000, request, nil, 7); isKilled && index >= 50 || index%25 == 0 {
				failures = append(failures, h.addEvent(index*20_000+350, refused, trigger))
			} else {
				h.addEvent(index*20_000+620, granted, trigger)
			}
		}
		for _, failure := range failures[2:] {
			run, origin := h.findOrigin(t, failure)
			last := run.Steps[len(run.Steps)-1]
			hasAbort := origin.Aborted || slices.ContainsFunc(last.AlternativeOrigins, func(other Origin) bool { return other.Aborted && other.To == lock })
			if hasAbort != isKilled || last.CauseConfidence < 0.99 != isKilled {
				t.Fatalf("with isKilled %v, failure %d has the run %q at the confidence %v", isKilled, failure.ID.Sequence, h.formatRun(run), last.CauseConfidence)
			}
		}
	}
}

// countConfidentOwnFailures adds requestCount requests at interval, in microseconds, and returns how many of their refusals originate in the front at
// 0.99 or more. With isKilled, each request that calls the lock is refused.
func countConfidentOwnFailures(t *testing.T, callShare float64, interval, requestCount int64, isKilled bool) (confidentCount, failureCount int) {
	h, random := newOptionalLockHost(t, callShare), rand.New(rand.NewPCG(1, 1))
	var failures []*wire.Event
	for index := range requestCount {
		start := index * interval
		trigger, callsLock := h.addEvent(start, request, nil, 7), random.Float64() < callShare
		switch {
		case index%50 == 25:
			failures = append(failures, h.addEvent(start+200, refused, trigger))
		case callsLock && isKilled:
			failures = append(failures, h.addEvent(start+300, refused, trigger))
		case callsLock:
			h.addEvent(start+620, granted, trigger)
		default:
			h.addEvent(start+200, granted, trigger)
		}
	}
	for _, failure := range failures {
		if run, origin := h.findOrigin(t, failure); isSameEvent(origin.Event, failure) && run.Steps[run.findStep(failure)].CauseConfidence >= 0.99 {
			confidentCount++
		}
	}
	return confidentCount, len(failures)
}

func TestCallerOfAKilledHiddenCalleeIsNoConfidentCause(t *testing.T) {
	for name, test := range map[string]struct {
		callShare    float64
		interval     int64
		requestCount int64
		isOpenBug    bool
	}{
		"a quarter of the requests reach it": {0.25, 10_000, 300, false},
		"a request every 600 ms":             {1, 600_000, 300, false},
		"half of ten requests a second":      {0.5, 100_000, 300, false},
		"a twentieth reach it":               {0.05, 10_000, 300, true},
		"a twentieth reach it for 15 s":      {0.05, 10_000, 1500, false},
	} {
		t.Run(name, func(t *testing.T) {
			if confidentCount, failureCount := countConfidentOwnFailures(t, test.callShare, test.interval, test.requestCount, false); confidentCount != failureCount {
				t.Errorf("with a healthy lock, %d of %d refusals are confident, expected all", confidentCount, failureCount)
			}
			confidentCount, failureCount := countConfidentOwnFailures(t, test.callShare, test.interval, test.requestCount, true)
			check := func(t testing.TB) {
				if 10*confidentCount > failureCount {
					t.Errorf("%d of %d refusals are confident failures of the front, expected at most a tenth", confidentCount, failureCount)
				}
			}
			if test.isOpenBug {
				testutil.ExpectFailure(t, "killed-hidden-callee", check)
			} else {
				check(t)
			}
		})
	}
}

// newReportingHost returns a host whose front checks the lock after each request or firing of its timer, and sends a failure event if that times out.
// It also sends one for 2% of them by itself. interval is that of the timer, in microseconds.
func newReportingHost(t *testing.T, isTimer bool, interval int64) *cachingHost {
	source := newTestModel(50 * time.Millisecond)
	source.Types[request].Kind, source.Types[gossip].Failure = wire.KindEvent, true
	rule := &source.Rules[0]
	if isTimer {
		source.Types = append(source.Types, wire.Type{Name: "timer:tick", Kind: wire.KindTimer})
		rule.Trigger, rule.TriggerFields, rule.Period = "timer:tick", nil, programtest.NewHistogram(time.Duration(interval)*time.Microsecond)
	}
	report := func(name string, count int) []model.Step {
		return []model.Step{
			{Operation: model.Send, Name: name, Message: "Gossip", To: "Point", Count: count, Delay: programtest.NewHistogram(200 * time.Microsecond)},
			{Operation: model.Return},
		}
	}
	check := rule.Steps[0]
	check.Count, check.Timeout = 980, rule.Steps[1].Timeout
	check.Outcomes = []model.Outcome{{Reply: "Free", Count: 980}, {Reply: model.TimeoutOutcome}}
	check.Cases = []model.Case{{When: model.TimeoutOutcome, Steps: report("AfterTimeout", 0)}}
	exit := model.Step{Operation: model.Choice, Branches: [][]model.Step{{}, report("Own", 20)}, Decisions: []model.Decision{newDecision(false, "", 20, 1000)}}
	rule.Count, rule.Steps, source.Rules[1].Steps = 1000, []model.Step{exit, check}, source.Rules[1].Steps[0].Branches[0]
	solver, err := NewSolver(source)
	testutil.NoError(t, err)
	return &cachingHost{&testHost{solver: solver}, map[timeline.Tile]*Solution{}}
}

func TestKilledHiddenCalleeIsACandidateOfAFailureEvent(t *testing.T) {
	const onset, evidenceCount = 60, 5
	for _, isTimer := range []bool{false, true} {
		for _, interval := range []int64{20_000, 600_000} {
			for _, isKilled := range []bool{false, true} {
				h := newReportingHost(t, isTimer, interval)
				var failures []*wire.Event
				for index := range int64(100) {
					if !isTimer {
						h.addEvent(index*interval, request, nil, 7)
					}
					if isKilled && index >= onset || index%25 == 0 {
						if failure := h.addEvent(index*interval+350, gossip, nil); !isKilled || index >= onset+evidenceCount {
							failures = append(failures, failure)
						}
					}
				}
				for _, failure := range failures {
					run, origin := h.findOrigin(t, failure)
					step := &run.Steps[run.findStep(failure)]
					hasAbort := origin.Aborted || slices.ContainsFunc(step.AlternativeOrigins, func(other Origin) bool { return other.Aborted && other.To == lock })
					if hasAbort != isKilled || step.CauseConfidence < 0.99 != isKilled {
						t.Errorf("with isTimer %v, the interval %d and isKilled %v, failure %d has the run %q at the confidence %v",
							isTimer, interval, isKilled, failure.ID.Sequence, h.formatRun(run), step.CauseConfidence)
						break
					}
				}
			}
		}
	}
}
