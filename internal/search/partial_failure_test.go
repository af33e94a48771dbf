package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/journeytest"
)

func TestFailureWhoseEndEveryTapMissedIsAFinding(t *testing.T) {
	t.Parallel()
	for _, headerTaps := range []journeytest.Taps{journeytest.BothTaps, journeytest.SenderTap, journeytest.ReceiverTap} {
		site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
		inner, reply := site.Connect(time.Second, journeytest.Timetable), journeytest.Message{Type: "ServerError"}
		inner.Send(5*time.Second, journeytest.Client, journeytest.Message{Type: "GetTrain", Train: 1}, journeytest.BothTaps)
		inner.SendPart(5001*time.Millisecond, journeytest.Server, reply, 0, 17, headerTaps)
		inner.SendPart(5002*time.Millisecond, journeytest.Server, reply, 17, 20, journeytest.NoTap)
		extent := journeytest.NewRange(0, time.Minute)
		node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
		service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
		t.Cleanup(service.Close)
		findings := searchAllPages(t, service, Request{Limit: MaxLimit}).Findings
		if len(findings) != 1 || findings[0].Type != reply.Type || findings[0].Cause.Type != reply.Type || findings[0].Cause.Label != trace.Lost {
			t.Fatalf("the findings are %+v, expected one %s that is its own, lost cause", findings, reply.Type)
		}
		answer, err := site.NewEngine().Explain(t.Context(), trace.Query{Trace: findings[0].Trace})
		testutil.NoError(t, err)
		if actual, expected := journeytest.DescribeAnswer(answer), "complete; GetTrain 1 (?)"; actual != expected {
			t.Errorf("the answer for the finding is %q, expected %q", actual, expected)
		}
	}
}
