package search

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

// newSlowFailureSite has one call at 5 s, whose failure reply follows after latency.
func newSlowFailureSite(t *testing.T, codec journeytest.Codec, latency time.Duration) (*journeytest.Site, *FileNode, *Service) {
	site := journeytest.NewSite(t, codec, time.Millisecond, time.Minute)
	connection := site.Connect(time.Second, journeytest.Gateway)
	connection.Send(5*time.Second, journeytest.Client, journeytest.Message{Type: "PlanJourney", Train: 7}, journeytest.BothTaps)
	connection.Send(5*time.Second+latency, journeytest.Server, journeytest.Message{Type: "ServerError"}, journeytest.BothTaps)
	extent := journeytest.NewRange(0, time.Minute)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	return site, node, service
}

func TestSlowSearchNamesWhatItCannotReadAgain(t *testing.T) {
	t.Parallel()
	span := journeytest.NewRange(11*time.Second, 20*time.Second)
	request := Request{Window: newWindow(span.Start, span.End), SlowerThan: time.Second}
	for name, start := range map[string]time.Duration{"call": 5 * time.Second, "reply": 15 * time.Second} {
		site, node, service := newSlowFailureSite(t, journeytest.BinaryTCP, 10*time.Second)
		if result := searchAllPages(t, service, request); result.Status != trace.Complete || result.Total != 1 {
			t.Fatalf("the search is %s with %d findings, expected complete with 1", result.Status, result.Total)
		}
		site.RemoveRange(journeytest.Gateway, start, start+time.Second, timeline.Unavailable)
		node.Engine = site.NewEngine()
		result := searchAllPages(t, service, request)
		if !slices.ContainsFunc(result.Missing, func(missing trace.Missing) bool { return missing.Reason == string(timeline.Unavailable) }) {
			t.Errorf("without the %s, the search is %s and lacks %v, expected an unavailable range", name, result.Status, result.Missing)
		}
	}
}

func TestSlowSearchTakesTheCallerFromItsRun(t *testing.T) {
	t.Parallel()
	const secondGateway = "  - {id: 4, name: gateway-2, class: Gateway, host: app-1, peers: [timetable]}\n"
	site := journeytest.NewEditedSite(t, journeytest.HTTP, 50*time.Millisecond, time.Minute, strings.NewReplacer("  - {id: 3, name: timetable", secondGateway+"  - {id: 3, name: timetable"))
	outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
	outer.Send(5*time.Second, journeytest.Client, journeytest.Message{Type: "PlanJourney", Train: 7}, journeytest.BothTaps)
	inner.Send(5001*time.Millisecond, journeytest.Client, journeytest.Message{Type: "GetTrain", Train: 7}, journeytest.BothTaps)
	inner.Send(5051*time.Millisecond, journeytest.Server, journeytest.Message{Type: "Ok"}, journeytest.BothTaps)
	outer.Send(5052*time.Millisecond, journeytest.Server, journeytest.Message{Type: "Ok"}, journeytest.BothTaps)
	extent := journeytest.NewRange(0, time.Minute)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	result := searchAllPages(t, service, Request{SlowerThan: 10 * time.Millisecond, Filter: index.Filter{Type: "GetTrain"}})
	if result.Total != 1 || result.Findings[0].From != "gateway" {
		t.Errorf("the search lists %+v, expected one call from gateway", result.Findings)
	}
}
