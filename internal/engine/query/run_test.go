package query_test

import (
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// listProbes returns a probe for each message that the tap of host captured in span.
func listProbes(t *testing.T, engine *query.Engine, host deployment.HostIndex, span timeline.Range) []stitch.Probe {
	plan, err := engine.CompileQuery(trace.Query{Start: trace.Time(span.Start), End: trace.Time(span.End)})
	if err != nil {
		t.Fatal(err)
	}
	selection, err := engine.NewSession(query.SessionOptions{}).SelectMessages(t.Context(), query.SelectRequest{Plan: plan, Host: host, Range: span})
	if err != nil {
		t.Fatal(err)
	}
	return selection.Probes
}

// A query reaches a run through whichever of its events it meets first, so the choice must not show.
func TestEveryEventOfRunReportsSameMissingCoverage(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "loss", HostCount: 8, HostRate: 1500, Seed: 7, ProfileMessages: 10_000})
	engine := w.NewEngine(t, w.Captures, query.Options{})
	session, partialCount := engine.NewSession(query.SessionOptions{}), 0
	for _, name := range w.Captures.Hosts() {
		host, _ := w.Model.Deployment.FindHost(name)
		missingByRun := map[wire.Ref][]timeline.Missing{}
		for _, probe := range listProbes(t, engine, host, getSpan(t, w)) {
			match, err := session.FindRun(t.Context(), probe)
			if err != nil {
				t.Fatal(err)
			}
			first := match.Run.Steps[slices.IndexFunc(match.Run.Steps, func(step infer.Step) bool { return step.Event != nil })].Event.Ref()
			if expected, found := missingByRun[first]; found && !slices.Equal(match.Missing, expected) {
				t.Fatalf("probe %+v reports %v as missing, and another event of its run %v", probe, match.Missing, expected)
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
