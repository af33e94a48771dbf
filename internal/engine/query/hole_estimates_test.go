package query_test

import (
	"reflect"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// The range of a possible loss depends on a clock estimate, which uses other packets beside a hole.
func TestCompleteAnswerBesideAHoleHasTheTimesOfTheWholeCapture(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "loss", Seed: 3, HostRate: 200, Application: "random", HostCount: 6, ProfileMessages: 20_000})
	start := getSpan(t, w).Start
	hole := timeline.Missing{Host: "ctl-002", Range: timeline.Range{Start: start + int64(1135*millisecond), End: start + int64(1935*millisecond)}, Reason: timeline.NotCaptured}
	whole := w.NewEngine(t, w.Captures, query.Options{})
	withHole := w.NewEngine(t, workloadtest.MaskedSource{Source: w.Captures, Masked: hole}, query.Options{})
	request := trace.Query{Start: trace.Time(hole.End), End: trace.Time(hole.End + int64(5*millisecond))}
	actual, expected := workloadtest.Explain(t, withHole, request), workloadtest.Explain(t, whole, request)
	if actual.Status != trace.Complete || len(actual.Traces) == 0 || len(actual.Traces) != len(expected.Traces) {
		t.Fatalf("the answer is %s with %d traces, expected a complete one with %d", actual.Status, len(actual.Traces), len(expected.Traces))
	}
	testutil.ExpectFailure(t, "hole-estimates", func(t testing.TB) {
		for index, actualTrace := range actual.Traces {
			if !reflect.DeepEqual(actualTrace.PossibleLoss, expected.Traces[index].PossibleLoss) {
				t.Errorf("trace %d has the possible loss %+v, expected %+v", index, actualTrace.PossibleLoss, expected.Traces[index].PossibleLoss)
			}
		}
	})
}
