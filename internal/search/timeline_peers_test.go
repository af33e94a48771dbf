package search

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/journeytest"
)

// buildTimetableTimeline returns the timeline of timetable from 4 s to end. It refuses the queries for which isRefused, if set, is true.
func buildTimetableTimeline(t testing.TB, site *journeytest.Site, end time.Duration, isRefused func(trace.Query) bool) *Timeline {
	t.Helper()
	span := journeytest.NewRange(4*time.Second, end)
	node := &FileNode{site, site.NewEngine(), map[string]timeline.Range{"app-1": span}}
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	request := Request{Window: newWindow(span.Start, span.End), Filter: index.Filter{Component: "timetable", Type: "GetTrain"}}
	result, err := service.BuildTimeline(t.Context(), request, func(ctx context.Context, query trace.Query, version string) (*trace.Answer, error) {
		if isRefused != nil && isRefused(query) {
			return &trace.Answer{Status: trace.Refused, Reason: "overload"}, nil
		}
		return node.Explain(ctx, query, version)
	})
	testutil.NoError(t, err)
	return result
}

// newFailoverSite returns a site in which timetable serves a request on app-2 at 6 s, one on office at moveTime, and one on app-2 at returnTime.
func newFailoverSite(t testing.TB, timetableOptions string, moveTime, returnTime time.Duration, edits ...string) *journeytest.Site {
	site := journeytest.NewEditedSite(t, journeytest.BinaryTCP, time.Millisecond, returnTime+time.Minute,
		strings.NewReplacer(append(edits, "host: app-2", "host: app-2"+timetableOptions)...))
	outer, inner := site.Connect(5*time.Second, journeytest.Gateway), site.Connect(5*time.Second, journeytest.Timetable)
	connections := []*journeytest.Connection{inner, site.ConnectToMovedTimetable(moveTime - 100*time.Millisecond), inner}
	for train, at := range []time.Duration{6 * time.Second, moveTime, returnTime} {
		journeytest.AddJourneys(outer, connections[train], journeytest.Journey{Time: at, Train: train + 1, ServiceTime: time.Millisecond})
	}
	return site
}

func checkVisitCount(t testing.TB, result *Timeline, expected int) {
	t.Helper()
	if result.Status != trace.Complete || len(result.Requests) != expected {
		t.Errorf("the timeline is %s with %d visits and lacks %v, expected complete with %d", result.Status, len(result.Requests), result.Missing, expected)
	}
}

func TestTimelineHasTheVisitsOnAHostWithoutATap(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{"standby": ", standby_hosts: [office]", "unlisted": ""} {
		t.Run(name, func(t *testing.T) {
			site := newFailoverSite(t, options, 15*time.Second, 25*time.Second)
			checkVisitCount(t, buildTimetableTimeline(t, site, 16*time.Second, nil), 2)
			checkVisitCount(t, buildTimetableTimeline(t, site, 26*time.Second, nil), 3)
		})
	}
}

func TestTimelineHasAMoveInTheMiddleOfALongSilence(t *testing.T) {
	t.Parallel()
	result := buildTimetableTimeline(t, newFailoverSite(t, "", 350*time.Second, 700*time.Second), 701*time.Second, nil)
	checkVisitCount(t, result, 3)
	if len(result.PossibleMoves) > 0 {
		t.Errorf("the possible moves are %v, expected none", result.PossibleMoves)
	}
}

// listWitnessEdits returns the edits of a deployment that give timetable more than maxWitnessCount witnesses.
func listWitnessEdits() []string {
	hosts := ""
	for index := range maxWitnessCount {
		hosts += fmt.Sprintf("  - {name: spare-%d, addresses: [\"203.0.113.%d\"]}\n", index, index+1)
	}
	return []string{"components:", hosts + "components:", "peers: [gateway]", "peers: [gateway, timetable]"}
}

func TestTimelineStatesTheSilenceThatHasTooManyWitnesses(t *testing.T) {
	t.Parallel()
	site := journeytest.NewEditedSite(t, journeytest.BinaryTCP, time.Millisecond, 500*time.Second, strings.NewReplacer(listWitnessEdits()...))
	result := buildTimetableTimeline(t, site, 400*time.Second, nil)
	if checkVisitCount(t, result, 0); len(result.PossibleMoves) != 1 {
		t.Errorf("the possible moves are %v, expected the middle of the window", result.PossibleMoves)
	}
}

func TestTimelineNamesTheTimeThatMayHideAMove(t *testing.T) {
	t.Parallel()
	site := newFailoverSite(t, "", 15*time.Second, 25*time.Second)
	refused := buildTimetableTimeline(t, site, 26*time.Second, func(query trace.Query) bool { return query.Host == "" })
	site.RemoveRange(journeytest.Gateway, 14*time.Second, 16*time.Second, timeline.Unavailable)
	for reason, result := range map[timeline.Reason]*Timeline{
		stitch.NotSearched: refused, timeline.Unavailable: buildTimetableTimeline(t, site, 26*time.Second, nil),
	} {
		if result.Status != trace.Partial || result.Missing[0].Reason != string(reason) {
			t.Errorf("the timeline is %s and lacks %v, expected a range that is %s", result.Status, result.Missing, reason)
		}
	}
}

func TestTimelineHasTheAttemptWhoseSYNACKWasLost(t *testing.T) {
	t.Parallel()
	for _, codec := range []journeytest.Codec{journeytest.HTTP, journeytest.BinaryTCP} {
		site := journeytest.NewSite(t, codec, 2*time.Millisecond, 2*time.Minute)
		outer, inner := site.Connect(45*time.Second, journeytest.Gateway), site.Connect(45*time.Second, journeytest.Timetable)
		journeytest.AddJourneys(outer, inner, journeytest.Journey{Time: 49900 * time.Millisecond, ServiceTime: 2 * time.Millisecond})
		outer.Send(50020*time.Millisecond, journeytest.Client, journeytest.Message{Type: "PlanJourney", CallID: 1, Train: 1}, journeytest.BothTaps)
		site.LoseSYNACK(50020*time.Millisecond+journeytest.GatewayDelay, journeytest.Timetable)
		outer.Send(50520*time.Millisecond, journeytest.Server, journeytest.Message{Type: "ServerError", CallID: 1}, journeytest.BothTaps)
		checkVisitCount(t, buildTimetableTimeline(t, site, 50*time.Second, nil), 1)
		result := buildTimetableTimeline(t, site, 51*time.Second, nil)
		checkVisitCount(t, result, 2)
		if step := result.Requests[len(result.Requests)-1].Steps[0]; step.Outcome != "connection_timeout" {
			t.Errorf("the last visit has the outcome %q, expected connection_timeout", step.Outcome)
		}
	}
}

func TestTimelineNamesTheUnprobedTimeOnAHostWithoutATap(t *testing.T) {
	t.Parallel()
	for _, options := range []string{", standby_hosts: [office]", ""} {
		site := newFailoverSite(t, options, 15*time.Second, 700*time.Second, listWitnessEdits()...)
		result := buildTimetableTimeline(t, site, 701*time.Second, func(query trace.Query) bool {
			return query.Host == "" && time.Duration(query.End-query.Start) > 10*time.Minute
		})
		if result.Status != trace.Partial || len(result.Missing) != 1 || result.Missing[0].Reason != string(stitch.NotSearched) {
			t.Errorf("options %q: the timeline is %s and lacks %v, expected one range that is not searched", options, result.Status, result.Missing)
		}
	}
}

func TestTimelineListsARequestFromAStandbyHostOnce(t *testing.T) {
	t.Parallel()
	site := newFailoverSite(t, ", standby_hosts: [app-1]", 15*time.Second, 25*time.Second)
	checkVisitCount(t, buildTimetableTimeline(t, site, 8*time.Second, nil), 1)
	checkVisitCount(t, buildTimetableTimeline(t, site, 26*time.Second, nil), 3)
}

func TestTimelineNamesTheAbsentPeerOfAStandbyWithoutATap(t *testing.T) {
	t.Parallel()
	site := newFailoverSite(t, ", standby_hosts: [office]", 15*time.Second, 25*time.Second)
	site.RemoveRange(journeytest.Gateway, 14*time.Second, 16*time.Second, timeline.NotCaptured)
	if result := buildTimetableTimeline(t, site, 16*time.Second, nil); result.Status != trace.Partial || result.Missing[0].Host != "app-1" {
		t.Errorf("the timeline is %s and lacks %v, expected a partial one that lacks app-1", result.Status, result.Missing)
	}
}

func TestTimelineNamesTheAbsentCaptureThatCanHideAStayOnAnUnlistedHost(t *testing.T) {
	t.Parallel()
	for _, moveTime := range []time.Duration{9 * time.Second, 320 * time.Second} { // in a probe, and between the probes
		site := newFailoverSite(t, "", moveTime, 2*moveTime-5*time.Second)
		site.RemoveRange(journeytest.Gateway, moveTime-time.Second, moveTime+time.Second, timeline.NotCaptured)
		if result := buildTimetableTimeline(t, site, 2*moveTime-4*time.Second, nil); result.Status != trace.Partial || result.Missing[0].Host != "app-1" {
			t.Errorf("move at %v: the timeline is %s and lacks %v, expected a partial one that lacks app-1", moveTime, result.Status, result.Missing)
		}
	}
	// Only the tap of the unlisted host shows a request of a caller without a tap.
	site := journeytest.NewEditedSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute, strings.NewReplacer(
		"components:", "  - {name: spare, addresses: [\"203.0.113.1\"]}\ncomponents:", "peers: [gateway]", "peers: [gateway, timetable]"))
	checkVisitCount(t, buildTimetableTimeline(t, site, 8*time.Second, nil), 0)
	site.Missing = []timeline.Missing{{Host: "spare", Range: journeytest.NewRange(5*time.Second, 7*time.Second), Reason: timeline.NotCaptured}}
	if result := buildTimetableTimeline(t, site, 8*time.Second, nil); result.Status != trace.Partial || result.Missing[0].Host != "spare" {
		t.Errorf("the timeline is %s and lacks %v, expected a partial one that lacks spare", result.Status, result.Missing)
	}
}

// publishingNode is a FileNode to which the model current applies.
type publishingNode struct {
	*FileNode
	current atomic.Pointer[model.Model]
}

func (n *publishingNode) FindModel(string, int64) (*model.Model, error) { return n.current.Load(), nil }

func TestTimelineUsesTheModelThatIsPublishedDuringItsWait(t *testing.T) {
	t.Parallel()
	old, published := newFailoverSite(t, "", 15*time.Second, 25*time.Second), newFailoverSite(t, ", standby_hosts: [app-1]", 15*time.Second, 25*time.Second)
	node := &publishingNode{FileNode: &FileNode{old, old.NewEngine(), map[string]timeline.Range{"app-1": journeytest.NewRange(0, 4*time.Second)}}}
	node.current.Store(old.Model)
	service := NewService(t.Context(), node, Options{Directory: t.TempDir()})
	defer service.Close()
	span, engine := journeytest.NewRange(5*time.Second, 7*time.Second), published.NewEngine()
	request := Request{Window: newWindow(span.Start, span.End), Filter: index.Filter{Component: "timetable"}}
	result, err := service.BuildTimeline(t.Context(), request, func(ctx context.Context, query trace.Query, _ string) (*trace.Answer, error) {
		node.current.Store(published.Model)
		return engine.Explain(ctx, query)
	})
	testutil.NoError(t, err)
	if result.ModelVersion != published.Model.Version() {
		t.Errorf("the model version is %s, expected %s", result.ModelVersion, published.Model.Version())
	}
}
