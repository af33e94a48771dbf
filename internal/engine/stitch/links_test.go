package stitch

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const oneHour = 3600e3 // in the milliseconds of fixture.count

func (f *fixture) newKeyedMessage(from, to deployment.HostIndex, messageType wire.TypeIndex, key, owner uint64) wire.Event {
	message := f.newMessage(from, to, messageType)
	message.Fields = []wire.Value{{Number: key, Present: true}, {Number: owner, Present: true}}
	return message
}

// addRelayedCall adds a request of desk that alpha passes to beta, and returns the run of alpha.
func (f *fixture) addRelayedCall(key, owner uint64, replyType wire.TypeIndex) *testRun {
	caller := f.startRun(alpha, f.newKeyedMessage(desk, alpha, requestType, key, owner))
	call := f.newKeyedMessage(alpha, beta, requestType, key, owner)
	reply := f.newMessage(beta, alpha, replyType)
	caller.addStep(0, call)
	caller.addStep(1, reply)
	f.startRun(beta, call).addStep(0, reply)
	return caller
}

// describeLinks returns the links to other requests in the trace of run.
func (f *fixture) describeLinks(t *testing.T, run *testRun) string {
	t.Helper()
	return describeRequestLinks(f.stitchProbes(t, NewProbe(run.host, run.Run.Steps[0].Event))[0])
}

func describeRequestLinks(stitched trace.Trace) string {
	var parts []string
	for _, step := range stitched.Steps {
		for _, link := range step.Links {
			if link.Request != nil {
				parts = append(parts,
					fmt.Sprintf("%s owner %v from %s, %v earlier, %.2f, %d holes", link.Relation, link.Request.Fields["owner"],
						link.Request.From, time.Duration(link.DurationNS).Round(time.Millisecond), link.Confidence, len(link.Missing)))
			} else if link.Target.Type == "" {
				parts = append(parts, string(link.Relation)+" nobody")
			}
		}
	}
	return strings.Join(parts, "; ")
}

func newLockFixture() *fixture {
	f := newFixture()
	f.model.Resources = []model.Resource{{
		Name: "lock", Kind: model.Lock, Class: "beta", KeyField: "key", OwnerField: "owner",
		Conflicts:    []model.ResourceUse{{Message: "Request", Outcome: "Refused"}},
		Acquisitions: []model.ResourceUse{{Message: "Request"}}, Releases: []model.ResourceUse{{Message: "Notice"}},
	}}
	return f
}

func TestConflictLeadsToTheHolderOfTheLock(t *testing.T) {
	releaseLock := func(f *fixture, owner uint64) { f.startRun(beta, f.newKeyedMessage(desk, beta, noticeType, 7, owner)) }
	for name, test := range map[string]struct {
		addHistory func(*fixture)
		expected   string
	}{
		"other keys and conflicts": {func(f *fixture) {
			f.addRelayedCall(8, 2, doneType)
			f.addRelayedCall(7, 3, refusedType)
		}, "held_by owner 1 from desk, 10ms earlier, 1.00, 0 holes"},
		"an hour earlier": {func(f *fixture) { f.count += oneHour }, "held_by owner 1 from desk, 1h0m0.004s earlier, 1.00, 0 holes"},
		"a later holder": {func(f *fixture) {
			releaseLock(f, 1)
			f.addRelayedCall(7, 2, doneType)
		}, "held_by owner 2 from desk, 4ms earlier, 1.00, 0 holes"},
		"a release by another owner": {func(f *fixture) { releaseLock(f, 5) }, "held_by owner 1 from desk, 5ms earlier, 1.00, 0 holes"},
		"released":                   {func(f *fixture) { releaseLock(f, 1) }, "held_by nobody"},
		"a hole in between": {func(f *fixture) {
			f.count += 3000
			f.holes = newMissing("beta", 1000, 2000)
		}, "held_by owner 1 from desk, 3.004s earlier, 0.50, 1 holes"},
		"before the captures": {func(f *fixture) {
			f.count += oneHour
			f.holes = newMissing("beta", -oneHour, oneHour-1000)
		}, "held_by nobody"},
	} {
		f := newLockFixture()
		f.addRelayedCall(7, 1, doneType)
		test.addHistory(f)
		if actual := f.describeLinks(t, f.addRelayedCall(7, 9, refusedType)); actual != test.expected {
			t.Errorf("%s: links %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestConflictLeadsToTheHolderOfAnOpposingKeyUntilItsLockExpires(t *testing.T) {
	for age, expected := range map[int64]string{100: "held_by owner 2 from desk, 110ms earlier, 1.00, 0 holes", 400: "held_by nobody"} {
		f := newLockFixture()
		f.model.Resources[0].OpposingKeys = [][2]uint64{{7, 17}, {27, 7}, {8, 18}}
		f.model.Resources[0].Expiry = 250e6
		f.addRelayedCall(27, 1, doneType)
		f.count += 300
		f.addRelayedCall(17, 2, doneType)
		f.addRelayedCall(7, 3, doneType)
		f.addRelayedCall(18, 4, doneType)
		f.count += age
		if actual := f.describeLinks(t, f.addRelayedCall(7, 9, refusedType)); actual != expected {
			t.Errorf("after %d ms: links %q, expected %q", age, actual, expected)
		}
	}
}

// addHiddenUse adds a run of beta in which trigger leads to a hidden message, with the given key unless that is 0.
func (f *fixture) addHiddenUse(trigger wire.Event, messageType wire.TypeIndex, key uint64) {
	run := f.startRun(beta, trigger)
	run.addStep(0, f.newMessage(beta, beta, messageType)).Fields = []wire.Value{{Number: key, Present: key != 0}, {}}
	if messageType == requestType {
		run.addStep(1, f.newMessage(beta, beta, doneType))
	}
}

func TestHolderWhoseRequestHasTheKeyInAnotherFieldOrNotAtAll(t *testing.T) {
	for name, test := range map[string]struct {
		releasedKey, acquiredKey uint64 // 0 if no packet shows it
		expected                 string
	}{
		"in another field":        {7, 7, "held_by owner 7 from desk, 4ms earlier, 1.00, 0 holes"},
		"only in the release":     {7, 0, "held_by owner 0 from desk, 4ms earlier, 0.50, 0 holes"},
		"only in the acquisition": {0, 7, "held_by owner 7 from desk, 4ms earlier, 1.00, 0 holes"},
		"in neither":              {0, 0, "held_by owner 1 from desk, 9ms earlier, 0.50, 0 holes"},
	} {
		f := newLockFixture()
		f.model.Rules = []model.Rule{{Class: "beta", Trigger: "Notice", Steps: []model.Step{
			{Operation: model.Call, Message: "Request", To: "beta"}, {Operation: model.Send, Message: "Notice", To: "beta"},
		}}}
		f.addRelayedCall(7, 1, doneType)
		f.addHiddenUse(f.newKeyedMessage(desk, beta, noticeType, 3, test.releasedKey), noticeType, test.releasedKey)
		f.addHiddenUse(f.newKeyedMessage(desk, beta, noticeType, 3, test.acquiredKey), requestType, test.acquiredKey)
		if actual := f.describeLinks(t, f.addRelayedCall(7, 9, refusedType)); actual != test.expected {
			t.Errorf("%s: links %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestSharedLockIsHeldUntilEachOwnerReleasesIt(t *testing.T) {
	for releasingOwner, expectedOwner := range map[uint64]int{1: 2, 2: 1, 3: 2} {
		f := newLockFixture()
		f.model.Resources[0].OpposingKeys = [][2]uint64{{7, 17}}
		f.addRelayedCall(17, 1, doneType)
		f.count += 1000
		f.addRelayedCall(17, 2, doneType)
		f.startRun(beta, f.newKeyedMessage(desk, beta, noticeType, 17, releasingOwner))
		actual := f.describeLinks(t, f.addRelayedCall(7, 9, refusedType))
		if !strings.HasPrefix(actual, fmt.Sprint("held_by owner ", expectedOwner)) || !strings.Contains(actual, " 1.00, ") {
			t.Errorf("after a release by owner %d: links %q, expected owner %d with confidence 1", releasingOwner, actual, expectedOwner)
		}
	}
}

func TestLongSearchNearTheDeadlineMakesTheAnswerPartial(t *testing.T) {
	f := newLockFixture()
	f.addRelayedCall(7, 1, doneType)
	f.count += oneHour
	ctx, cancel := context.WithTimeout(t.Context(), scanDeadlineMargin)
	defer cancel()
	stitcher := New(ctx, NewSite(f.model), f, func(int) error { return nil })
	stitcher.Select(NewProbe(alpha, f.addRelayedCall(7, 9, refusedType).Run.Steps[0].Event))
	if _, _, err := stitcher.Finish(); err != nil {
		t.Fatal(err)
	}
	if missing, err := stitcher.ResolveLinks(ctx); err != nil || len(missing) != 1 || missing[0].Reason != NotSearched {
		t.Errorf("missing %v with error %v, expected one range that was not searched", missing, err)
	}
}

// newBreakerFixture returns a site in which alpha guards its call to callee with a breaker.
func newBreakerFixture(callee string, isPresumed bool) *fixture {
	f := newFixture()
	f.model.Rules = []model.Rule{{
		Class:   "alpha",
		Trigger: "Request",
		Steps:   []model.Step{{Operation: model.Call, Name: "rule", Message: "Request", To: callee, Timeout: 50e6}},
	}}
	f.model.Resources = []model.Resource{{
		Name:      "breaker",
		Kind:      model.Breaker,
		Class:     "alpha",
		Threshold: 2,
		Presumed:  isPresumed,
		Conflicts: []model.ResourceUse{{Message: "Request", Outcome: "Refused"}},
		Failures:  []model.ResourceUse{{Message: "Request", Outcome: "Refused"}},
	}}
	return f
}

func (f *fixture) addRefusal(owner uint64, replyType wire.TypeIndex) *testRun {
	refused := f.startRun(alpha, f.newKeyedMessage(desk, alpha, requestType, 7, owner))
	refused.addStep(0, f.newMessage(alpha, desk, replyType))
	return refused
}

func TestOpenBreakerLeadsToTheFailuresThatOpenedIt(t *testing.T) {
	for name, test := range map[string]struct {
		replyTypes               []wire.TypeIndex
		isPresumed, hasTrialCall bool
		expected                 string
	}{
		"declared": {
			replyTypes: []wire.TypeIndex{refusedType, doneType, refusedType, refusedType},
			expected:   "opened_by owner 3 from desk, 3ms earlier, 0.90, 0 holes; opened_by owner 2 from desk, 6ms earlier, 0.72, 0 holes",
		},
		"declared, with a later success": {
			replyTypes: []wire.TypeIndex{refusedType, doneType},
			expected:   "opened_by owner 0 from desk, 6ms earlier, 0.27, 0 holes",
		},
		"declared, without a failure": {replyTypes: []wire.TypeIndex{doneType}, expected: "opened_by nobody"},
		"presumed and half open": {
			replyTypes: []wire.TypeIndex{refusedType, refusedType}, isPresumed: true, hasTrialCall: true,
			expected: "opened_by owner 1 from desk, 5ms earlier, 0.81, 0 holes; opened_by owner 0 from desk, 8ms earlier, 0.65, 0 holes",
		},
		"presumed, with one failure":     {replyTypes: []wire.TypeIndex{doneType, refusedType}, isPresumed: true},
		"presumed, with a later success": {replyTypes: []wire.TypeIndex{refusedType, refusedType, doneType}, isPresumed: true},
	} {
		f := newBreakerFixture("beta", test.isPresumed)
		for owner, replyType := range test.replyTypes {
			f.addRelayedCall(7, uint64(owner), replyType)
		}
		if test.hasTrialCall {
			f.startRun(alpha, f.newMessage(desk, alpha, requestType)).addStep(0, f.newMessage(alpha, beta, requestType))
		}
		if actual := f.describeLinks(t, f.addRefusal(9, refusedType)); actual != test.expected {
			t.Errorf("%s: links %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestOpenBreakerLeadsToAFailureWhoseHiddenCallIsInNoRun(t *testing.T) {
	f := newBreakerFixture("alpha", false)
	failed := f.addRefusal(1, doneType)
	failed.Run.Steps[1].Failure = true
	expected := "opened_by owner 1 from desk, 2ms earlier, 0.77, 0 holes"
	if actual := f.describeLinks(t, f.addRefusal(9, refusedType)); actual != expected {
		t.Errorf("links %q, expected %q", actual, expected)
	}
}

func TestOpenBreakerLeadsToAFailureThatMayOriginateInItsCall(t *testing.T) {
	f := newBreakerFixture("alpha", false)
	failed := f.startRun(alpha, f.newKeyedMessage(desk, alpha, requestType, 7, 1))
	alarm := failed.addStep(0, f.newMessage(alpha, desk, noticeType))
	alarm.AlternativeOrigins = []infer.Origin{{
		Step:        infer.NoStep,
		From:        deployment.ComponentIndex(alpha),
		Rule:        "rule",
		Aborted:     true,
		Probability: 0.2,
	}}
	expected := "opened_by owner 1 from desk, 2ms earlier, 0.54, 0 holes"
	if actual := f.describeLinks(t, f.addRefusal(9, refusedType)); actual != expected {
		t.Errorf("links %q, expected %q", actual, expected)
	}
}

func TestFanoutIsOneAttemptOfABreaker(t *testing.T) {
	f := newBreakerFixture("beta", false)
	f.model.Rules[0].Steps[0].FanoutAll = true
	failed := f.startRun(alpha, f.newKeyedMessage(desk, alpha, requestType, 7, 1))
	for callee, replyType := range []wire.TypeIndex{refusedType, doneType} {
		failed.addStep(0, f.newMessage(alpha, beta+deployment.HostIndex(callee), requestType))
		failed.addStep(2*callee+1, f.newMessage(beta+deployment.HostIndex(callee), alpha, replyType))
	}
	expected := "opened_by owner 1 from desk, 5ms earlier, 0.90, 0 holes"
	if actual := f.describeLinks(t, f.addRefusal(9, refusedType)); actual != expected {
		t.Errorf("links %q, expected %q", actual, expected)
	}
}

func TestStalledCallLeadsToTheCallAheadOfIt(t *testing.T) {
	const noCall = 0
	// What the callee's host does during the wait.
	const (
		hostIsPaused = iota
		otherComponentSends
		calleeSends
		blockerAwaitsCall
	)
	for _, test := range []struct {
		blockerKey    uint64
		activity      int
		overtakingKey uint64 // of a later call that is answered at once
		expected      string
	}{
		{7, calleeSends, noCall, "queued_behind owner 1 from desk, 3ms earlier, 0.81, 0 holes"},
		{7, blockerAwaitsCall, noCall, "queued_behind owner 1 from desk, 3ms earlier, 0.81, 0 holes"},
		{7, otherComponentSends, noCall, "queued_behind owner 1 from desk, 3ms earlier, 0.47, 0 holes"},
		{7, hostIsPaused, noCall, "queued_behind owner 1 from desk, 3ms earlier, 0.47, 0 holes"},
		{8, calleeSends, noCall, "queued_behind owner 1 from desk, 3ms earlier, 0.81, 0 holes"},
		{8, otherComponentSends, noCall, "queued_behind owner 1 from desk, 3ms earlier, 0.47, 0 holes"},
		{8, hostIsPaused, noCall, ""},
		{7, calleeSends, 8, "queued_behind owner 1 from desk, 3ms earlier, 0.81, 0 holes"},
		{7, calleeSends, 7, ""},
		{8, calleeSends, 9, ""},
	} {
		f := newFixture()
		f.model.Rules = []model.Rule{{Steps: []model.Step{{Operation: model.Call, Name: "rule", Timeout: 50e6}}}}
		blocker := f.startRun(beta, f.newKeyedMessage(desk, beta, requestType, test.blockerKey, 1))
		waiter := f.startRun(beta, f.newKeyedMessage(desk, beta, requestType, 6, 2))
		arrival := &waiter.Run.Steps[0] // in the packet of the blocker
		arrival.ReceiveTime = blocker.Run.Steps[0].ReceiveTime
		caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
		call := f.newKeyedMessage(alpha, beta, requestType, 7, 1)
		f.count++
		if test.overtakingKey != noCall {
			f.startRun(beta,
				f.newKeyedMessage(desk, beta, requestType, test.overtakingKey, 1)).addStep(0, f.newMessage(beta, desk, doneType))
		}
		if test.activity == blockerAwaitsCall {
			blocker.addStep(0, f.newMessage(beta, desk, requestType))
		}
		for range 6 {
			f.count += 9
			if test.activity != hostIsPaused {
				notice := f.startRun(beta, f.newMessage(beta, desk, noticeType)).Run.Steps[0].Event
				if test.activity != calleeSends {
					notice.From = deployment.ComponentIndex(gamma)
				}
			}
		}
		if test.activity == blockerAwaitsCall {
			blocker.addStep(1, f.newMessage(desk, beta, doneType))
		}
		blocker.addStep(0, f.newMessage(beta, desk, doneType))
		waiter.addStep(0, f.newMessage(beta, desk, doneType))
		reply := f.newMessage(beta, alpha, doneType)
		caller.addStep(0, call).TimedOut = true
		caller.addStep(1, reply)
		f.startRun(beta, call).addStep(0, reply)
		if actual := f.describeLinks(t, caller); actual != test.expected {
			t.Errorf("%+v: links %q", test, actual)
		}
	}
}

func TestTimeoutLeadsToTheLongestOfParallelCalls(t *testing.T) {
	f := newFixture()
	f.model.Rules = []model.Rule{{Steps: []model.Step{{Operation: model.Call, Name: "rule", Timeout: 100e6}}}}
	caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
	call := f.newMessage(alpha, beta, requestType)
	caller.addStep(0, call).TimedOut = true
	callee := f.startRun(beta, call)
	callee.addStep(0, f.newMessage(beta, desk, requestType))
	callee.addStep(0, f.newKeyedMessage(beta, desk, requestType, 7, 1))
	for parent := 1; parent <= 2; parent++ {
		f.count += 40
		callee.addStep(parent, f.newMessage(desk, beta, doneType))
	}
	links := f.stitchAll(t)[0].Steps[1].Links
	if len(links) != 1 || links[0].Relation != trace.WaitingFor || links[0].Target.Fields["key"] == nil || links[0].DurationNS < 80e6 {
		t.Errorf("links %+v, expected a wait of over 80 ms for the second call", links)
	}
}

// One fast reply within the series, which the solver may have misplaced, does not end it.
func TestHiddenTimeoutLeadsToTheFirstOfASeriesOfTimeouts(t *testing.T) {
	f := newBreakerFixture("alpha", false)
	f.model.Resources, f.model.Rules[0].Trigger = nil, "Notice"
	var last *testRun
	for owner, isAnswered := range []bool{false, true, true, false, true, false, false} {
		last = f.startRun(alpha, f.newKeyedMessage(desk, alpha, noticeType, 7, uint64(owner)))
		last.addStep(0, f.newMessage(alpha, alpha, requestType)).TimedOut = !isAnswered
		if isAnswered {
			last.addStep(1, f.newMessage(alpha, alpha, doneType))
			last.addStep(0, f.newMessage(alpha, desk, noticeType))
		}
	}
	f.count += 25
	f.startRun(alpha, f.newMessage(alpha, desk, noticeType))
	expected := "queued_behind owner 3 from desk, 8ms earlier, 0.28, 0 holes"
	if actual := f.describeLinks(t, last); actual != expected {
		t.Errorf("links %q, expected %q", actual, expected)
	}
}

func TestTraceShowsAFailover(t *testing.T) {
	f := newFixture()
	f.model.Deployment.Components[beta].StandbyHosts = []string{"gamma"}
	caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
	first, second := f.newMessage(alpha, beta, noticeType), f.newMessage(alpha, gamma, noticeType)
	caller.addStep(0, first)
	f.startRun(beta, first)
	for _, step := range []*infer.Step{caller.addStep(0, second), &f.startRun(gamma, second).Run.Steps[0]} {
		step.To, step.Event.To = deployment.ComponentIndex(beta), deployment.ComponentIndex(beta)
	}
	result := f.stitchAll(t)[0]
	if !slices.ContainsFunc(result.Placements, func(p trace.Placement) bool {
		return p.Component == "beta" && p.Host == "gamma" && p.Declared &&
			*p.Switch == trace.Switch{FromHost: "beta", Start: result.Steps[1].ReceiveTime, End: result.Steps[2].ReceiveTime}
	}) || len(result.Placements) != 1 {
		t.Errorf("placements %+v, expected one switch from beta to gamma", result.Placements)
	}
}
