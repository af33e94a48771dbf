package infer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// newCheckingHost returns a host whose front calls only the hidden lock. Its stated rule refuses only after a failed Check, and a mined one never.
func newCheckingHost(t *testing.T, isMined bool) *cachingHost {
	return &cachingHost{newOriginHost(t, func(front, lock *model.Rule) {
		check := front.Steps[0]
		check.Count, check.Outcomes, front.Steps[2].Count = 1000, check.Outcomes[:1], 1000
		if check.Cases = nil; !isMined {
			check.Timeout, check.Cases = front.Steps[1].Timeout, front.Steps[1].Cases
			check.Outcomes = append(check.Outcomes, model.Outcome{Reply: model.TimeoutOutcome})
		}
		front.Count, front.Steps, lock.Steps = 1000, []model.Step{check, front.Steps[2]}, lock.Steps[0].Branches[0]
		front.Mined, lock.Mined = isMined, isMined
	}), map[timeline.Tile]*Solution{}}
}

// addRequests adds 300 requests. From the 50th on, failureShare of them are refused after getWait() microseconds. It returns those refusals.
func (h *cachingHost) addRequests(failureShare float64, getWait func(*rand.Rand) int64) (failures []*wire.Event) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range int64(300) {
		if trigger := h.addEvent(index*10_000, request, nil, uint64(index)); index >= 50 && random.Float64() < failureShare {
			failures = append(failures, h.addEvent(index*10_000+getWait(random), refused, trigger))
		} else {
			h.addEvent(index*10_000+620, granted, trigger)
		}
	}
	return failures
}

// getOwnFailureProbability returns the stated probability that failure is its own origin.
func (h *cachingHost) getOwnFailureProbability(t *testing.T, failure *wire.Event) float64 {
	run, _ := h.findOrigin(t, failure)
	reply := run.Steps[len(run.Steps)-1]
	if reply.Cause == NoStep {
		return reply.CauseConfidence
	}
	if index := slices.IndexFunc(reply.AlternativeOrigins, func(other Origin) bool { return other.Step == len(run.Steps)-1 }); index >= 0 {
		return reply.AlternativeOrigins[index].Probability
	}
	return 0
}

func TestOwnFailureIsACandidateBesideAnAssumedFailureOfAHiddenCall(t *testing.T) {
	for name, test := range map[string]struct {
		isMined bool
		getWait func(*rand.Rand) int64
	}{
		"abort":   {false, func(*rand.Rand) int64 { return 350 }},
		"timeout": {true, func(random *rand.Rand) int64 { return 50_000 + random.Int64N(250_000) }},
	} {
		h := newCheckingHost(t, test.isMined)
		for index, failure := range h.addRequests(1, test.getWait) {
			if probability := h.getOwnFailureProbability(t, failure); probability < 0.2 {
				t.Errorf("%s: refusal %d is its own origin with the probability %v, expected at least 0.2", name, index, probability)
				break
			}
		}
	}
}

func TestSuccessesThroughAHiddenCalleeRuleOutItsDowntime(t *testing.T) {
	h, abortCount := newCheckingHost(t, false), 0
	failures := h.addRequests(0.35, func(*rand.Rand) int64 { return 350 })
	for _, failure := range failures {
		if _, origin := h.findOrigin(t, failure); origin.Aborted {
			abortCount++
		}
	}
	if abortCount > len(failures)/10 {
		t.Errorf("%d of %d refusals originate in an aborted Check, expected at most a tenth", abortCount, len(failures))
	}
}

// Each refusal takes several tiles, so its run is parsed again alone.
func TestCallIsNotUnsentWhileOthersReachItsReceiver(t *testing.T) {
	source := newTestModel(300 * time.Millisecond)
	source.Rules[0].Steps = source.Rules[0].Steps[1:]
	solver, err := NewSolver(source)
	testutil.NoError(t, err)
	h, random := &cachingHost{&testHost{solver: solver}, map[timeline.Tile]*Solution{}}, rand.New(rand.NewPCG(1, 2))
	var failures []*wire.Event
	for index := range int64(100) {
		if start := index * 50_000; index%3 == 0 && index < 70 {
			failures = append(failures, h.addEvent(start+350_000+random.Int64N(550_000), refused, h.addEvent(start, request, nil, uint64(index))))
		} else {
			h.addGrant(start, 200, 1000, uint64(index))
		}
	}
	for index, failure := range failures {
		if run, origin := h.findOrigin(t, failure); origin.IsUnsent {
			t.Fatalf("refusal %d has the run %q, expected no unsent call", index, h.formatRun(run))
		}
	}
}
