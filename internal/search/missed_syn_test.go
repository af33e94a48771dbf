package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

func TestRefusalIsFoundByTypeIfTheCallersTapMissesTheSYN(t *testing.T) {
	t.Parallel()
	const at = 5100 * time.Millisecond
	site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
	outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
	journeytest.AddJourneys(outer, inner, journeytest.Journey{Time: 4 * time.Second, ServiceTime: time.Millisecond, Train: 1})
	site.Misses = func(host journeytest.Host, time time.Duration) bool { return host == journeytest.Gateway && time == at }
	outer.Send(at-journeytest.GatewayDelay, journeytest.Client, journeytest.Message{Type: "PlanJourney", CallID: 2, Train: 2}, journeytest.BothTaps)
	site.RefuseConnection(at, journeytest.Timetable)
	outer.Send(at+journeytest.GatewayDelay, journeytest.Server, journeytest.Message{Type: "ServerError", CallID: 2}, journeytest.BothTaps)
	extent := journeytest.NewRange(0, time.Minute)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	result := searchAllPages(t, service, Request{Limit: MaxLimit, Filter: index.Filter{Type: "GetTrain"}})
	if result.Status != trace.Complete || len(result.Findings) != 1 {
		t.Errorf("the search is %s with the findings %+v, expected the refused call", result.Status, result.Findings)
	}
}
