package outages

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// In two overlapping interruptions, the only TCP segment that both taps hold is 1.8 s apart in them.
func TestLinkInterruptionIsNoClockSkew(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{
		Scenario: "link-interruption", Seed: 53401, Duration: 16 * time.Second, HostCount: 6, HostRate: 300, QueryCount: 5, ProfileMessages: 10_000,
	})
	extents, err := w.Captures.ReadExtents(t.Context(), w.Captures.Hosts())
	testutil.NoError(t, err)
	start := trace.Time(extents[w.Captures.Hosts()[0]].Start)
	answer := workloadtest.Explain(t, w.NewEngine(t, w.Captures, query.Options{}), trace.Query{Start: start + 3e9, End: start + 10e9, Failures: true})
	if len(answer.Traces) == 0 {
		t.Fatal("the answer has no trace, expected the failures of the interruptions")
	}
	for _, missing := range answer.Missing {
		if missing.Reason == string(timeline.ClockSkew) {
			t.Fatalf("the answer lacks %+v, expected no clock skew", missing)
		}
	}
}
