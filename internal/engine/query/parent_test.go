package query_test

import (
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// Where two tiles disagree about a run with hidden activations, some of its messages are unmodeled.
func TestSenderOfAnUnmodeledStepHasReceivedItsParent(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{
		Application: "random", Scenario: "aborts", HostCount: 6, HostRate: 1000, Seed: 42087, QueryCount: 40, ProfileMessages: 20_000,
	})
	engine, err := query.NewEngine(w.Model, w.Captures, query.Options{})
	testutil.NoError(t, err)
	const start = trace.Time(1799366400_700e6)
	unmodeledCount := 0
	for _, found := range workloadtest.Explain(t, engine, trace.Query{Start: start, End: start + 5e9}).Traces {
		receivers := map[string]string{}
		for _, step := range found.Steps {
			receivers[step.ID] = step.To
			if step.Rule == "unmodeled" {
				unmodeledCount++
			}
			if step.Parent != nil && receivers[*step.Parent] != "" && receivers[*step.Parent] != step.From {
				t.Errorf("%s sends %s, but %s received its parent", step.From, step.Type, receivers[*step.Parent])
			}
		}
	}
	if unmodeledCount == 0 {
		t.Error("the window has no unmodeled step")
	}
}
