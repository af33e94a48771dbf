package search

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

// From 10 s on, timetable runs on the host of gateway, whose periodic call continues there.
func TestFailoverToTheCallersHostStopsNoPeriodicCall(t *testing.T) {
	t.Parallel()
	const period = 100 * time.Millisecond
	site := journeytest.NewEditedSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute,
		strings.NewReplacer("host: app-2,", "host: app-2, standby_hosts: [app-1],"))
	for position := range site.Model.Rules {
		if rule := &site.Model.Rules[position]; rule.Trigger == "PlanJourney" {
			rule.Period = model.Histogram{model.HistogramBin(int64(period)): 8}
		}
	}
	outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
	for at := 2 * time.Second; at < 30*time.Second; at += period {
		if at < 10*time.Second {
			journeytest.AddJourneys(outer, inner, journeytest.Journey{Time: at, ServiceTime: time.Millisecond})
			continue
		}
		outer.Send(at, journeytest.Client, journeytest.Message{Type: "PlanJourney"}, journeytest.BothTaps)
		outer.Send(at+2*time.Millisecond, journeytest.Server, journeytest.Message{Type: "Ok"}, journeytest.BothTaps)
	}
	extent, span := journeytest.NewRange(0, time.Minute), journeytest.NewRange(5*time.Second, 15*time.Second)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	result := searchAllPages(t, service, Request{Window: newWindow(span.Start, span.End), Filter: index.Filter{Kinds: "stopped", Type: "GetTrain"}})
	testutil.ExpectFailure(t, "local-failover", func(t testing.TB) {
		if result.Status == trace.Complete && result.Total > 0 {
			t.Errorf("the complete search has %d findings, expected none", result.Total)
		}
	})
}
