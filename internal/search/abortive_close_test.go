package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/journeytest"
)

// searchSite returns the findings of site from 4 to 15 s.
func searchSite(t *testing.T, site *journeytest.Site) *Result {
	extent, span := journeytest.NewRange(0, time.Minute), journeytest.NewRange(4*time.Second, 15*time.Second)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	return searchAllPages(t, service, Request{Window: newWindow(span.Start, span.End), Limit: MaxLimit})
}

// HAProxy ends a health check, and an idle connection of its pool, with an RST.
func TestClientThatResetsAnAnsweredConnectionGivesNoFinding(t *testing.T) {
	t.Parallel()
	for _, serviceTime := range []time.Duration{time.Millisecond, 700 * time.Millisecond} {
		for _, idleTime := range []time.Duration{time.Millisecond, 300 * time.Millisecond, 5 * time.Second} {
			site := journeytest.NewSite(t, journeytest.HTTP, serviceTime, time.Minute)
			outer, inner := site.Connect(5*time.Second, journeytest.Gateway), site.Connect(5*time.Second, journeytest.Timetable)
			journeytest.AddJourneys(outer, inner, journeytest.Journey{Time: 5100 * time.Millisecond, ServiceTime: serviceTime})
			inner.SendControl(5101*time.Millisecond+serviceTime+idleTime, journeytest.Client, packet.RST|packet.ACK)
			if result := searchSite(t, site); result.Status != trace.Complete || result.Total > 0 {
				t.Errorf("an RST %s after a reply of %s gives a %s search with %+v, expected a complete one without findings", idleTime, serviceTime, result.Status, result.Findings)
			}
		}
	}
}

func TestClientThatResetsAnOpenCallGivesFindings(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.HTTP, time.Millisecond, time.Minute)
	inner := site.Connect(5*time.Second, journeytest.Timetable)
	inner.Send(5100*time.Millisecond, journeytest.Client, journeytest.Message{Type: "GetTrain"}, journeytest.BothTaps)
	inner.SendControl(7*time.Second, journeytest.Client, packet.RST|packet.ACK)
	if findings := searchSite(t, site).Findings; len(findings) != 2 || findings[0].Kind != "unanswered" || findings[1].Kind != "reset" {
		t.Errorf("the findings are %+v, expected an unanswered call and a reset", findings)
	}
}
