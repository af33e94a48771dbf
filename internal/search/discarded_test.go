package search

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

func TestCallWhoseReplyTheClosedCallerResetsIsATimeoutFinding(t *testing.T) {
	t.Parallel()
	for _, replyTime := range []time.Duration{5200 * time.Millisecond, 9 * time.Second} {
		site := journeytest.NewSite(t, journeytest.HTTP, time.Millisecond, time.Minute)
		inner := site.Connect(time.Second, journeytest.Timetable)
		inner.Send(5*time.Second, journeytest.Client, journeytest.Message{Type: "GetTrain", Train: 1}, journeytest.BothTaps)
		inner.SendControl(5100*time.Millisecond, journeytest.Client, packet.FIN|packet.ACK)
		inner.Transmit(replyTime, journeytest.Server, journeytest.Message{Type: "Ok"}, journeytest.BothTaps)
		inner.SendControl(replyTime+2*journeytest.Transit, journeytest.Client, packet.RST)
		extent := journeytest.NewRange(0, time.Minute)
		node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
		service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
		t.Cleanup(service.Close)
		findings := searchAllPages(t, service, Request{Limit: MaxLimit}).Findings
		timeouts := slices.DeleteFunc(slices.Clone(findings), func(finding Finding) bool { return finding.Kind != index.Timeout.String() })
		if len(timeouts) != 1 || timeouts[0].Type != "GetTrain" {
			t.Errorf("reply at %s: the findings are %+v, expected one timeout of GetTrain", replyTime, findings)
		}
	}
}

func TestHandshakeThatOutlastsTheReplyTimeoutIsNoFinding(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.HTTP, 2*time.Millisecond, time.Minute)
	for ruleIndex := range site.Model.Rules {
		for step := range model.WalkSteps(site.Model.Rules[ruleIndex].Steps) {
			if step.Message == "GetTrain" {
				step.Timeout = int64(500 * time.Millisecond)
				step.Outcomes = append(step.Outcomes, model.Outcome{Reply: model.TimeoutOutcome, Count: 10})
			}
		}
	}
	outer, at := site.Connect(time.Second, journeytest.Gateway), 6*time.Second+6*journeytest.Transit
	outer.Send(5*time.Second, journeytest.Client, journeytest.Message{Type: "PlanJourney", Train: 1}, journeytest.BothTaps)
	inner := site.ConnectLate(journeytest.Timetable, journeytest.SenderTap, 5*time.Second+journeytest.GatewayDelay, 6*time.Second)
	inner.Send(at, journeytest.Client, journeytest.Message{Type: "GetTrain", Train: 1}, journeytest.BothTaps)
	inner.Send(at+2*time.Millisecond, journeytest.Server, journeytest.Message{Type: "Ok"}, journeytest.BothTaps)
	outer.Send(at+2*time.Millisecond+journeytest.GatewayDelay, journeytest.Server, journeytest.Message{Type: "Ok"}, journeytest.BothTaps)
	extent := journeytest.NewRange(0, time.Minute)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	if findings := searchAllPages(t, service, Request{Limit: MaxLimit}).Findings; len(findings) > 0 {
		t.Errorf("the findings are %+v, expected none", findings)
	}
}

func TestTimeoutThatTheModelLacksIsAFinding(t *testing.T) {
	t.Parallel()
	countTimeouts := func(timeout time.Duration) int64 {
		site := journeytest.NewSite(t, journeytest.HTTP, time.Millisecond, time.Minute)
		outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
		outer.Send(5*time.Second, journeytest.Client, journeytest.Message{Type: "PlanJourney", Train: 1}, journeytest.BothTaps)
		inner.Send(5*time.Second+journeytest.GatewayDelay, journeytest.Client, journeytest.Message{Type: "GetTrain", Train: 1}, journeytest.BothTaps)
		outer.Send(5*time.Second+timeout, journeytest.Server, journeytest.Message{Type: "ServerError"}, journeytest.BothTaps)
		inner.Send(5200*time.Millisecond+timeout, journeytest.Server, journeytest.Message{Type: "Ok"}, journeytest.BothTaps)
		if call := site.Explain(5*time.Second, 6*time.Second, trace.Query{}).Traces[0].Steps[1]; call.Outcome != trace.Timeout {
			t.Fatalf("after %s the trace has the outcome %q, expected a timeout", timeout, call.Outcome)
		}
		extent := journeytest.NewRange(0, time.Minute)
		node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
		service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
		defer service.Close()
		return searchAllPages(t, service, Request{Filter: index.Filter{Kinds: "timeout"}}).Total
	}
	for _, timeout := range []time.Duration{50 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second, 30 * time.Second} {
		if count := countTimeouts(timeout); count != 1 {
			t.Errorf("a timeout of %s gives %d findings, expected 1", timeout, count)
		}
	}
}
