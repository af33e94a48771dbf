package query_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// getSpan returns a range that holds the whole capture of a workload of the default duration.
func getSpan(t testing.TB, w *workloadtest.Workload) timeline.Range {
	start := int64(w.ReadQueries(t, workload.WindowQueriesFile)[0].Start)
	start -= start % int64(time.Minute)
	return timeline.Range{Start: start, End: start + int64(6*time.Second)}
}

// listProbes returns a probe for each message that the tap of host captured in the tiles of span.
func listProbes(t *testing.T, session *query.Session, host deployment.HostIndex,
	span timeline.Range) (probes []stitch.Probe) {
	for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
		observation, err := session.ReadObservation(t.Context(), host, tile)
		testutil.NoError(t, err)
		for index := range observation.Events {
			if event := &observation.Events[index]; event.Origin == wire.Captured {
				probes = append(probes, stitch.NewProbe(host, event))
			}
		}
	}
	return probes
}

// A query reaches a run through whichever of its events it finds first, so the choice must not show.
func TestEveryEventOfRunReportsSameMissingCoverage(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t,
		scenario.Options{Scenario: "loss", HostCount: 8, HostRate: 1500, Seed: 7, ProfileMessages: 10_000})
	engine := w.NewEngine(t, w.Captures, query.Options{})
	for name, pendingHostCount := range map[string]int{"whole captures": 0, "one late host": 1,
		"live edge": len(w.Captures.Hosts())} {
		var options query.SessionOptions
		for host := range deployment.HostIndex(pendingHostCount) {
			options.Pending = append(options.Pending, query.PendingRange{Host: host,
				Range: timeline.Range{Start: getSpan(t, w).Start + 4e9, End: math.MaxInt64}})
		}
		t.Run(name, func(t *testing.T) { compareMissingWithinRuns(t, w, engine.NewSession(options)) })
	}
}

func compareMissingWithinRuns(t *testing.T, w *workloadtest.Workload, session *query.Session) {
	partialCount := 0
	for _, name := range w.Captures.Hosts() {
		host, _ := w.Model.Deployment.FindHost(name)
		missingByRun := map[wire.Ref][]timeline.Missing{}
		for _, probe := range listProbes(t, session, host, getSpan(t, w)) {
			match, err := session.FindRun(t.Context(), probe)
			if err != nil {
				t.Fatal(err)
			}
			first := match.Run.Steps[slices.IndexFunc(match.Run.Steps,
				func(step infer.Step) bool { return step.Event != nil })].Event.Ref()
			if expected, found := missingByRun[first]; found && !slices.Equal(match.Missing, expected) {
				t.Errorf("probe %+v reports %v as missing, and another event of its run %v", probe, match.Missing,
					expected)
			} else if len(expected) > 0 {
				partialCount++
			}
			missingByRun[first] = match.Missing
		}
	}
	if partialCount == 0 {
		t.Error("no run at the ends of the captures is partial")
	}
}
