package outages

import (
	"math"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// The query's failure follows a call to ctl-003 that is written during a block, and leaves its host 1.4 s later.
func TestWriteThatLeavesInMissingTimeIsNotConfidentlyUnsent(t *testing.T) {
	t.Parallel()
	const queryIndex, faultyHost = 16, "ctl-003"
	w := workloadtest.Simulate(t, scenario.Options{
		Scenario: "link-interruption", Seed: 110902, HostCount: 12, HostRate: 300, QueryCount: 30, ProfileMessages: 30_000,
	})
	request := w.ReadQueries(t, workload.QueriesFile)[queryIndex]
	absent := timeline.Range{Start: int64(request.End) + int64(272*time.Millisecond), End: math.MaxInt64}
	var source capture.Source = w.Captures
	for _, host := range w.Captures.Hosts() {
		source = workloadtest.MaskedSource{Source: source, Masked: timeline.Missing{Host: host, Range: absent, Reason: timeline.NotCaptured}}
	}
	answer := workloadtest.Explain(t, w.NewEngine(t, source, query.Options{}), request)
	if answer.Status != trace.Partial || len(answer.Traces) != 1 || answer.Traces[0].Cause == nil {
		t.Fatalf("the answer is %s with %d traces, expected a partial one with one trace that has a cause", answer.Status, len(answer.Traces))
	}
	found := answer.Traces[0]
	index := slices.IndexFunc(found.Gaps, func(gap trace.Gap) bool { return gap.ID == found.Cause.Step })
	if index < 0 || found.Gaps[index].Blocked == nil || found.Gaps[index].Blocked.Host != faultyHost {
		t.Fatalf("the cause is %+v, expected a gap that is blocked by %s", found.Cause, faultyHost)
	}
	testutil.ExpectFailure(t, "capture-end", func(t testing.TB) {
		if found.Gaps[index].Reason == trace.NotSent && found.Cause.Confidence >= 0.99 {
			t.Errorf("the cause is a not_sent gap at %v, although the call leaves in the missing time", found.Cause.Confidence)
		}
	})
}
