package verify

import (
	"bytes"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// A cached result is valid while its gaps keep their ranges and reasons, so it can carry the detail of an earlier state of the cluster.
func TestCachedResultsStateTheCurrentDetailOfAMissingRange(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "storm", Seed: 1, HostCount: 6, HostRate: 150, ProfileMessages: 10_000})
	host := w.Captures.Hosts()[0]
	extents, err := w.Captures.ReadExtents(t.Context(), []string{host})
	testutil.NoError(t, err)
	hole := timeline.TileAt(extents[host].Start + 2*second).Range()
	source := &unavailableSource{
		source:      maskedSource{source: w.Captures, masks: hostRanges{host: {hole}}},
		unavailable: []timeline.Missing{{Host: host, Range: hole, Reason: timeline.Unavailable, Detail: timeline.SilentCollectorsDetail}},
	}
	explainHole := func(engine *query.Engine) *trace.Answer {
		answer, err := engine.Explain(t.Context(), trace.Query{Start: trace.Time(hole.Start - second/4), End: trace.Time(hole.End + second/4)})
		testutil.NoError(t, err)
		return answer
	}
	warmEngine := w.NewEngine(t, source, query.Options{})
	explainHole(warmEngine)
	source.unavailable[0].Detail = "no collector holds it"
	actual, expected := explainHole(warmEngine), explainHole(w.NewEngine(t, source, query.Options{}))
	testutil.ExpectFailure(t, "stale-missing-detail", func(t testing.TB) {
		if !slices.Equal(actual.Missing, expected.Missing) {
			t.Errorf("the missing ranges are %v, expected %v", actual.Missing, expected.Missing)
		}
	})
	if len(expected.Traces) == 0 || expected.Status != trace.Partial {
		t.Fatalf("the answer is %s with %d traces, expected a partial one with traces", expected.Status, len(expected.Traces))
	}
	for _, answer := range []*trace.Answer{actual, expected} {
		var missing []timeline.Missing
		for _, next := range answer.Missing {
			missing = append(missing, timeline.Missing{Host: next.Host, Range: getMissingRange(next), Reason: timeline.Reason(next.Reason)})
		}
		answer.Missing = trace.ConvertMissing(timeline.NormalizeMissing(missing))
	}
	if actualBytes, expectedBytes := actual.AppendJSON(nil), expected.AppendJSON(nil); !bytes.Equal(actualBytes, expectedBytes) {
		t.Errorf("the answers differ in more than details: %s", describeDifference(actualBytes, expectedBytes))
	}
}
