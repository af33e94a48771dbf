package incidents

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/timing"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search/incident"
	"kilntrace/internal/sim/journeytest"
	"kilntrace/internal/sim/scenario"
)

func TestRequestWhoseEventsMeetAFaultCountsOnce(t *testing.T) {
	t.Parallel()
	incidents, faults := listIncidents(t, scenario.Options{Application: "random", Scenario: "hidden-hang", HostCount: 12, HostRate: 300, Seed: 1, ProfileMessages: 30_000})
	position := slices.IndexFunc(incidents, func(found incident.Incident) bool { return isOf(found, faults[0]) })
	if position < 0 {
		t.Fatalf("the incidents are %+v, expected one of %+v", incidents, faults[0])
	}
	testutil.ExpectFailure(t, "incident-extent", func(t testing.TB) {
		if actual, expected := incidents[position].FailedRequests, int64(faults[0].FailedRequests); 100*actual > 105*expected {
			t.Errorf("the incident has %d failed requests, expected %d", actual, expected)
		}
	})
}

// The calls that meet the second fault are divided between the hung component and its hidden caller.
func TestHangWithFewFailuresIsAnIncident(t *testing.T) {
	t.Parallel()
	incidents, faults := listIncidents(t, scenario.Options{Application: "random", Scenario: "hidden-hang", HostCount: 12, HostRate: 300, Seed: 110006, ProfileMessages: 50_000})
	actual := scoreIncidents(incidents, faults)
	if actual.namedCount == 0 {
		t.Fatalf("the incidents are %+v, expected one of %+v", incidents, faults[0])
	}
	testutil.ExpectFailure(t, "incident-grouping", func(t testing.TB) {
		if actual.namedCount < actual.faultCount {
			t.Errorf("the incidents are %+v, expected one for each of %+v", incidents, faults)
		}
	})
}

// The gateway calls two services in parallel. One call times out after 100 ms, and the other is answered after 300 ms.
func TestTimingOfAFailedRequestHasItsFailedCall(t *testing.T) {
	newStep := func(id, parent, kind, from, to string, at time.Duration, after ...string) trace.Step {
		return trace.Step{ID: id, Parent: &parent, Kind: kind, From: from, To: to, SendTime: trace.Time(at), ReceiveTime: trace.Time(at), After: after}
	}
	steps := []trace.Step{
		{ID: "request", Kind: trace.KindCall, From: "desk", To: "gateway"},
		newStep("failed", "request", trace.KindCall, "gateway", "timetable", time.Millisecond),
		newStep("call", "request", trace.KindCall, "gateway", "timetable", 2*time.Millisecond),
		newStep("alarm", "request", trace.KindEvent, "gateway", "desk", 101*time.Millisecond),
		newStep("reply", "call", trace.KindReply, "timetable", "gateway", 302*time.Millisecond),
		newStep("error", "request", trace.KindReply, "gateway", "desk", 303*time.Millisecond, "reply"),
	}
	steps[1].Outcome, steps[3].Failure, steps[5].Failure = trace.Timeout, true, true
	measured := timing.NewProfile(journeytest.NewSite(t, journeytest.HTTP, serviceTime, time.Second).Model).MeasureTiming(&trace.Trace{Steps: steps})
	if len(measured.Parts) == 0 {
		t.Fatalf("the timing %+v has no parts", measured)
	}
	testutil.ExpectFailure(t, "pages", func(t testing.TB) {
		if !slices.ContainsFunc(measured.Parts, func(part trace.TimePart) bool { return part.Step == "failed" }) {
			t.Errorf("the parts are %+v, expected one for the failed call", measured.Parts)
		}
	})
}
