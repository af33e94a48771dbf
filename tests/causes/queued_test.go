package causes

import (
	"testing"
	"time"

	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestWriteTimeOfAQueuedMessageIsMarkedAsEstimated(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "link-interruption", HostCount: 12, HostRate: 300, Seed: 1, ProfileMessages: 20_000, QueryCount: 5})
	engine, queuedCount := w.NewEngine(t, w.Captures, query.Options{}), 0
	for _, request := range w.ReadQueries(t, workload.QueriesFile) {
		for _, current := range workloadtest.Explain(t, engine, request).Traces {
			for _, step := range current.Steps {
				if len(step.Evidence) == 0 || step.Evidence[0].Direction != "send" || time.Duration(step.Evidence[0].CaptureTime-step.SendTime) < 100*time.Millisecond {
					continue
				}
				if queuedCount++; step.EstimatedTime != trace.SendEstimated && step.EstimatedTime != trace.BothEstimated {
					t.Errorf("step %s of trace %s has the send time %s and estimated_time %q, but was captured at %s",
						step.ID, current.ID, step.SendTime, step.EstimatedTime, step.Evidence[0].CaptureTime)
				}
			}
		}
	}
	if queuedCount == 0 {
		t.Error("no answer has a queued message")
	}
}
