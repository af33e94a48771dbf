package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/journeytest"
)

func TestFailureWhoseEndEveryTapMissedIsAFinding(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
	inner, reply := site.Connect(time.Second, journeytest.Timetable), journeytest.Message{Type: "ServerError"}
	inner.Send(5*time.Second, journeytest.Client, journeytest.Message{Type: "GetTrain", Train: 1}, journeytest.BothTaps)
	inner.SendPart(5001*time.Millisecond, journeytest.Server, reply, 0, 17, journeytest.BothTaps)
	inner.SendPart(5002*time.Millisecond, journeytest.Server, reply, 17, 20, journeytest.NoTap)
	extent := journeytest.NewRange(0, time.Minute)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	findings := searchAllPages(t, service, Request{Limit: MaxLimit}).Findings
	testutil.ExpectFailure(t, "lost-tail", func(t testing.TB) {
		if len(findings) != 1 || findings[0].Type != reply.Type {
			t.Errorf("the findings are %+v, expected one %s", findings, reply.Type)
		}
	})
}
