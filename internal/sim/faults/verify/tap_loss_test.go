package verify

import (
	"encoding/json"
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

func TestTimelineMayNameOnlyTheTapLossOfTheImportedCaptures(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "loss", Seed: 3, HostCount: 6, HostRate: 200, Application: "random", ProfileMessages: 20_000})
	o := &oracle{model: w.Model, source: &agentSource{files: w.Captures}, engine: w.NewEngine(t, w.Captures, query.Options{})}
	files, err := search.NewFileNode(t.Context(), o.engine, w.Captures)
	testutil.NoError(t, err)
	service := search.NewService(t.Context(), files, search.Options{Directory: t.TempDir()})
	defer service.Close()
	span := files.Extents[w.Captures.Hosts()[0]]
	request := search.Request{Window: timespec.Window{Start: trace.Time(span.Start).String(), End: trace.Time(span.End).String()}}
	buildTimeline := func(absentHosts ...string) *search.Timeline {
		node := search.FileNode{Engine: w.NewEngine(t, unimportedSource{w.Captures, absentHosts}, query.Options{})}
		result, err := service.BuildTimeline(t.Context(), request, node.Explain)
		testutil.NoError(t, err)
		return result
	}
	countViolations := func(result *search.Timeline, lateHost string, interval timeline.Range) int {
		encoded, err := json.Marshal(result)
		testutil.NoError(t, err)
		events := &importHistory{History: &history.History{
			Publications: []history.Publication{{Version: w.Model.Version()}},
			Timelines:    []history.Search{{Interval: interval, Parameters: request.Encode(), Result: encoded}},
		}, t: t}
		for host, extent := range files.Extents {
			events.addUpload(host, extent, map[bool]timeline.Range{false: firstUpload, true: lateUpload}[host == lateHost])
		}
		c, err := newChecker(events.History)
		testutil.NoError(t, err)
		testutil.NoError(t, c.checkTimelines(t.Context(), service, files, o))
		return c.report.CountViolations()
	}
	for _, component := range w.Model.Deployment.Components {
		request.Component = component.Name
		whole := buildTimeline()
		for _, lateHost := range w.Captures.Hosts() {
			early := buildTimeline(lateHost)
			index := slices.IndexFunc(early.Missing, func(missing trace.Missing) bool {
				return missing.Reason == string(timeline.NotCaptured) && missing.Detail != "" && !slices.Contains(whole.Missing, missing)
			})
			if index < 0 {
				continue
			}
			if count := countViolations(early, lateHost, earlyRequest); count > 0 {
				t.Errorf("the tap loss before the import of %s has %d violations, expected none", lateHost, count)
			}
			early.Missing = early.Missing[index : index+1]
			if countViolations(early, lateHost, lateRequest) == 0 {
				t.Errorf("%+v is accepted after the import of %s", early.Missing, lateHost)
			}
			if early.Missing[0].End++; countViolations(early, lateHost, earlyRequest) == 0 {
				t.Errorf("%+v is accepted, although it is 1 ns too long", early.Missing)
			}
			return
		}
	}
	t.Fatal("no absent host changes the range of a tap loss")
}
