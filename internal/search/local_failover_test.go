package search

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

// searchLocalFailover searches the stops of a periodic call that is on the wire until 10 s. From sightingStart on, the callee
// sends an event every 5 s from sightingHost. edits are pairs of old and new text of the deployment.
func searchLocalFailover(t *testing.T, sightingStart time.Duration, sightingHost journeytest.Host, edits ...string) *Result {
	const period = 100 * time.Millisecond
	site := journeytest.NewEditedSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute,
		strings.NewReplacer(edits...))
	for position := range site.Model.Rules {
		if rule := &site.Model.Rules[position]; rule.Trigger == "PlanJourney" {
			rule.Period = model.Histogram{model.HistogramBin(int64(period)): 8}
		}
	}
	outer, inner := site.Connect(time.Second, journeytest.Gateway), site.Connect(time.Second, journeytest.Timetable)
	events := site.Connect(time.Second, sightingHost)
	timetableAlarm := []byte{0xa5, 0x5a, 20, 5, 0, 3, 0, 1, 19: 0} // to desk
	if sightingHost == journeytest.Timetable {
		timetableAlarm[7] = 2 // to gateway
	}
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

// A failover to the caller's host gives the same captures as a stop, beside a hot standby if the callee is seen there.
func TestPeriodicCallThatMayHaveBecomeHiddenIsAPossibleStop(t *testing.T) {
	t.Parallel()
	const soon, never = 10700 * time.Millisecond, time.Minute
	standby := []string{"host: app-2,", "host: app-2, standby_hosts: [app-1],"}
	otherPeer := append([]string{"peers: [timetable]", "peers: [timetable, timetable-2]",
		"ports: [8082]}", "ports: [8082]}\n  - {id: 4, name: timetable-2, class: Timetable, host: app-2, peers: [], ports: [8083]}"}, standby...)
	for name, test := range map[string]struct {
		sightingStart time.Duration
		sightingHost  journeytest.Host
		edits         []string
		isPossible    bool
	}{
		"a standby that sends":                    {soon, journeytest.Gateway, standby, true},
		"a standby that sends after 5 s":          {15 * time.Second, journeytest.Gateway, standby, true},
		"a standby that has sent before":          {soon - 5*time.Second, journeytest.Gateway, standby, true},
		"a silent standby":                        {never, journeytest.Gateway, standby, true},
		"a standby and a peer that is not used":   {soon, journeytest.Gateway, otherPeer, true},
		"an unlisted host that sends":             {soon, journeytest.Gateway, nil, true},
		"no standby":                              {never, journeytest.Gateway, nil, false},
		"a callee that stays on its primary host": {soon, journeytest.Timetable, standby, false},
	} {
		result := searchLocalFailover(t, test.sightingStart, test.sightingHost, test.edits...)
		// Without a standby host, the requests that lack their call make the search partial.
		if test.edits != nil && result.Status != trace.Complete || len(result.Findings) != 1 || result.Findings[0].Possible != test.isPossible {
			t.Errorf("%s: the search is %s with the findings %+v, expected one that has possible=%t", name, result.Status, result.Findings, test.isPossible)
		}
	}
}
