package verify

import (
	"bytes"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// lateImport checks results from before and after the import of one host.
type lateImport struct {
	*workloadtest.Workload
	t       *testing.T
	oracle  *oracle
	files   *search.FileNode
	service *search.Service
	engines map[string]*query.Engine // by the host that they lack
}

func newLateImport(t *testing.T) *lateImport {
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "loss", Seed: 3, HostCount: 6, HostRate: 200, Application: "random", ProfileMessages: 20_000})
	o := &oracle{model: w.Model, source: &agentSource{files: w.Captures}, engine: w.NewEngine(t, w.Captures, query.Options{})}
	files, err := search.NewFileNode(t.Context(), o.engine, w.Captures)
	testutil.NoError(t, err)
	service := search.NewService(t.Context(), files, search.Options{Directory: t.TempDir()})
	t.Cleanup(service.Close)
	engines := map[string]*query.Engine{"": o.engine}
	for _, host := range w.Captures.Hosts() {
		engines[host] = w.NewEngine(t, unimportedSource{w.Captures, []string{host}}, query.Options{})
	}
	return &lateImport{w, t, o, files, service, engines}
}

func newTimelineRequest(component string, span timeline.Range) search.Request {
	request := search.Request{Window: timespec.Window{Start: trace.Time(span.Start).String(), End: trace.Time(span.End).String()}}
	request.Component = component
	return request
}

func (l *lateImport) buildTimeline(request search.Request, absentHost string) *search.Timeline {
	node := search.FileNode{Engine: l.engines[absentHost]}
	result, err := l.service.BuildTimeline(l.t.Context(), request, node.Explain)
	testutil.NoError(l.t, err)
	return result
}

// countViolations checks result as the response during interval. lateHost is imported at lateUpload.
func (l *lateImport) countViolations(request search.Request, result *search.Timeline, lateHost string, interval timeline.Range) int {
	events := &importHistory{History: &history.History{
		Publications: []history.Publication{{Version: l.Model.Version()}},
		Timelines:    []history.Search{{Interval: interval, Parameters: request.Encode(), Result: encodeTimeline(result)}},
	}, t: l.t}
	for host, extent := range l.files.Extents {
		events.addUpload(host, extent, map[bool]timeline.Range{false: firstUpload, true: lateUpload}[host == lateHost])
	}
	c, err := newChecker(events.History)
	testutil.NoError(l.t, err)
	testutil.NoError(l.t, c.checkTimelines(l.t.Context(), l.service, l.files, l.oracle))
	return c.report.CountViolations()
}

func TestTimelineMayNameOnlyTheTapLossOfTheImportedCaptures(t *testing.T) {
	t.Parallel()
	l := newLateImport(t)
	for _, component := range l.Model.Deployment.Components {
		request := newTimelineRequest(component.Name, l.files.Extents[l.Captures.Hosts()[0]])
		whole := l.buildTimeline(request, "")
		for _, lateHost := range l.Captures.Hosts() {
			early := l.buildTimeline(request, lateHost)
			index := slices.IndexFunc(early.Missing, func(missing trace.Missing) bool {
				return missing.Reason == string(timeline.NotCaptured) && missing.Detail != "" && !slices.Contains(whole.Missing, missing)
			})
			if index < 0 {
				continue
			}
			if count := l.countViolations(request, early, lateHost, earlyRequest); count > 0 {
				t.Errorf("the tap loss before the import of %s has %d violations, expected none", lateHost, count)
			}
			early.Missing = early.Missing[index : index+1]
			if l.countViolations(request, early, lateHost, lateRequest) == 0 {
				t.Errorf("%+v is accepted after the import of %s", early.Missing, lateHost)
			}
			if early.Missing[0].End++; l.countViolations(request, early, lateHost, earlyRequest) == 0 {
				t.Errorf("%+v is accepted, although it is 1 ns too long", early.Missing)
			}
			return
		}
	}
	t.Fatal("no absent host changes the range of a tap loss")
}

func TestCompleteTimelineMustBeThatOfTheImportedCaptures(t *testing.T) {
	t.Parallel()
	l := newLateImport(t)
	extent := l.files.Extents[l.Captures.Hosts()[0]]
	for start := extent.Start + second; start < extent.End-second; start += second / 10 {
		for _, component := range l.Model.Deployment.Components {
			request := newTimelineRequest(component.Name, timeline.Range{Start: start, End: start + second/10})
			for _, lateHost := range l.Captures.Hosts() {
				early := l.buildTimeline(request, lateHost)
				if early.Status != trace.Complete || len(early.Requests) == 0 || bytes.Equal(encodeTimeline(early), encodeTimeline(l.buildTimeline(request, ""))) {
					continue
				}
				if count := l.countViolations(request, early, lateHost, earlyRequest); count > 0 {
					t.Errorf("the timeline before the import of %s has %d violations, expected none", lateHost, count)
				}
				if l.countViolations(request, early, lateHost, lateRequest) == 0 {
					t.Errorf("that timeline is accepted after the import of %s", lateHost)
				}
				if early.Requests = early.Requests[1:]; l.countViolations(request, early, lateHost, earlyRequest) == 0 {
					t.Error("that timeline is accepted without its first visit")
				}
				return
			}
		}
	}
	t.Fatal("no import changes a complete timeline")
}

// The checker accepts this timeline, so this test bounds what it hides.
func TestImportAddsNoVisitToACompleteTimeline(t *testing.T) {
	t.Parallel()
	const start = 1799366403897997553
	l := newLateImport(t)
	request := newTimelineRequest("unit-c-01", timeline.Range{Start: start, End: start + second/10})
	early, whole := l.buildTimeline(request, "ctl-006"), l.buildTimeline(request, "")
	checkAbsentVisits := func(t testing.TB, maxCount int) {
		if early.Status == trace.Complete && len(whole.Requests)-len(early.Requests) > maxCount {
			t.Errorf("the complete timeline has %d visits before the import of ctl-006, and %d after it", len(early.Requests), len(whole.Requests))
		}
	}
	checkAbsentVisits(t, 1)
	testutil.ExpectFailure(t, "5.7", func(t testing.TB) { checkAbsentVisits(t, 0) })
}
