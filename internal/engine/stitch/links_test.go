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
	call, reply := f.newKeyedMessage(alpha, beta, requestType, key, owner), f.newMessage(beta, alpha, replyType)
	caller.addStep(0, call)
	caller.addStep(1, reply)
	f.startRun(beta, call).addStep(0, reply)
	return caller
}

// describeLinks returns the links to other requests in the trace of run.
func (f *fixture) describeLinks(t *testing.T, run *testRun) string {
	t.Helper()
	var parts []string
	for _, step := range f.stitchProbes(t, NewProbe(run.host, run.Run.Steps[0].Event))[0].Steps {
		for _, link := range step.Links {
			if link.Request != nil {
				parts = append(parts, fmt.Sprintf("%s owner %v from %s, %v earlier, %.2f, %d holes", link.Relation, link.Request.Fields["owner"],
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
			f.count, f.holes = f.count+3000, newMissing("beta", 1000, 2000)
		}, "held_by owner 1 from desk, 3.004s earlier, 0.50, 1 holes"},
		"before the captures": {func(f *fixture) {
			f.count, f.holes = f.count+oneHour, newMissing("beta", -oneHour, oneHour-1000)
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

func TestOpenBreakerLeadsToTheFailuresThatOpenedIt(t *testing.T) {
	f := newFixture()
	f.model.Resources = []model.Resource{{
		Name: "breaker", Kind: model.Breaker, Class: "alpha", Threshold: 2,
		Conflicts: []model.ResourceUse{{Message: "Request", Outcome: "Refused"}}, Failures: []model.ResourceUse{{Message: "Request", Outcome: "Refused"}},
	}}
	for owner, replyType := range []wire.TypeIndex{refusedType, doneType, refusedType, refusedType} {
		f.addRelayedCall(7, uint64(owner), replyType)
	}
	refused := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
	refused.addStep(0, f.newMessage(alpha, desk, refusedType))
	expected := "opened_by owner 3 from desk, 3ms earlier, 0.98, 0 holes; opened_by owner 2 from desk, 6ms earlier, 0.69, 0 holes"
	if actual := f.describeLinks(t, refused); actual != expected {
		t.Errorf("links %q, expected %q", actual, expected)
	}
}

func TestStalledCallLeadsToTheCallAheadOfIt(t *testing.T) {
	for _, test := range []struct {
		blockerKey uint64
		isPaused   bool // the callee sends nothing during the wait
		expected   string
	}{
		{7, false, "queued_behind owner 1 from desk, 2ms earlier, 0.90, 0 holes"},
		{7, true, "queued_behind owner 1 from desk, 2ms earlier, 0.45, 0 holes"},
		{8, false, "queued_behind owner 1 from desk, 2ms earlier, 0.70, 0 holes"},
		{8, true, ""},
	} {
		f := newFixture()
		f.model.Rules = []model.Rule{{Steps: []model.Step{{Operation: model.Call, Name: "rule", Timeout: 50e6}}}}
		blocker := f.startRun(beta, f.newKeyedMessage(desk, beta, requestType, test.blockerKey, 1))
		caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
		call := f.newKeyedMessage(alpha, beta, requestType, 7, 1)
		f.count += 50
		if !test.isPaused {
			f.startRun(beta, f.newMessage(desk, beta, requestType)).addStep(0, f.newMessage(beta, desk, doneType))
		}
		f.count += 50
		blocker.addStep(0, f.newMessage(beta, desk, doneType))
		reply := f.newMessage(beta, alpha, doneType)
		caller.addStep(0, call).TimedOut = true
		caller.addStep(1, reply)
		f.startRun(beta, call).addStep(0, reply)
		if actual := f.describeLinks(t, caller); actual != test.expected {
			t.Errorf("%+v: links %q", test, actual)
		}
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
