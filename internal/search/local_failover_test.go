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

// searchLocalFailover searches the stops of a periodic call that is on the wire until 10 s. From sightingStart on, the callee
// sends an event every 5 s from the host of its caller. edits are further pairs of old and new text of the deployment.
func searchLocalFailover(t *testing.T, sightingStart time.Duration, edits ...string) *Result {
	const period = 100 * time.Millisecond
	site := journeytest.NewEditedSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute,
		strings.NewReplacer(append(edits, "host: app-2,", "host: app-2, standby_hosts: [app-1],")...))
	for position := range site.Model.Rules {
		if rule := &site.Model.Rules[position]; rule.Trigger == "PlanJourney" {
			rule.Period = model.Histogram{model.HistogramBin(int64(period)): 8}
		}
	}
	outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
	events := site.Connect(time.Second, journeytest.Gateway)
	timetableAlarm := []byte{0xa5, 0x5a, 20, 5, 0, 3, 0, 1, 19: 0} // to desk
	for at := 2 * time.Second; at < 30*time.Second; at += period {
		if at >= sightingStart && (at-sightingStart)%(5*time.Second) == 0 {
			events.SendBytes(at+period/2, journeytest.Server, timetableAlarm, journeytest.BothTaps)
		}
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
	return searchAllPages(t, service, Request{Window: newWindow(span.Start, span.End), Filter: index.Filter{Kinds: "stopped", Type: "GetTrain"}})
}

func TestFailoverToTheCallersHostStopsNoPeriodicCall(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sightingStart time.Duration
		expectedCount int
	}{
		"a failover":                       {10300 * time.Millisecond, 0},
		"a failover after a 5 s outage":    {15 * time.Second, 1},
		"a true stop beside a hot standby": {5300 * time.Millisecond, 1},
	} {
		if result := searchLocalFailover(t, test.sightingStart); result.Status != trace.Complete || len(result.Findings) != test.expectedCount {
			t.Errorf("%s: the search is %s with %d findings, expected complete with %d", name, result.Status, result.Total, test.expectedCount)
		}
	}
	result := searchLocalFailover(t, time.Minute) // no packet shows the move
	testutil.ExpectFailure(t, "local-failover", func(t testing.TB) {
		if result.Status == trace.Complete && result.Total > 0 {
			t.Errorf("the complete search has %d findings, expected none", result.Total)
		}
	})
}

func TestFailoverOfOnePeerHidesNoStopOfATimerWithAnotherRemotePeer(t *testing.T) {
	t.Parallel()
	result := searchLocalFailover(t, 10300*time.Millisecond, "peers: [timetable]", "peers: [timetable, timetable-2]",
		"ports: [8082]}", "ports: [8082]}\n  - {id: 4, name: timetable-2, class: Timetable, host: app-2, peers: [], ports: [8083]}")
	if result.Status != trace.Complete || result.Total != 1 {
		t.Errorf("the search is %s with %d findings, expected complete with 1", result.Status, result.Total)
	}
}

// The caller stops calling at 10 s, and a hot standby sends its first report of 65 s just after. A failover gives the same captures.
func TestFirstReportOfAHotStandbyHidesNoStop(t *testing.T) {
	t.Parallel()
	result := searchLocalFailover(t, 10300*time.Millisecond)
	testutil.ExpectFailure(t, "local-failover", func(t testing.TB) {
		if result.Status == trace.Complete && result.Total != 1 {
			t.Errorf("the complete search has %d findings, expected 1", result.Total)
		}
	})
}
