package outages

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// A flow of the healthy host is blocked from 5.9 to 12.3 s, and its last retransmission that fails is at 9 s.
func TestCaptureThatStartsWithinABlockBlamesNoHealthyHost(t *testing.T) {
	t.Parallel()
	const healthyHost = "ctl-005"
	w := workloadtest.Simulate(t, scenario.Options{
		Scenario: "link-interruption", Seed: 6, HostCount: 6, HostRate: 150, Duration: 20 * time.Second, QueryCount: 60, ProfileMessages: 20_000,
	})
	extents, err := w.Captures.ReadExtents(t.Context(), []string{healthyHost})
	testutil.NoError(t, err)
	site := variedSite{Workload: w, queries: w.ReadQueries(t, workload.QueriesFile)}
	blamesHealthyHost := func(found trace.Trace) bool {
		return found.Cause != nil && slices.ContainsFunc(found.Steps, func(step trace.Step) bool {
			return step.ID == found.Cause.Step && step.Blocked != nil && step.Blocked.Host == healthyHost
		})
	}
	explainFrom := func(start time.Duration) (answers []*trace.Answer) {
		absent := timeline.Missing{Host: healthyHost, Range: timeline.Range{End: extents[healthyHost].Start + int64(start)}, Reason: timeline.NotCaptured}
		return site.explainAll(t, workloadtest.MaskedSource{Source: w.Captures, Masked: absent})
	}
	checkAnswers := func(t testing.TB, answers []*trace.Answer) {
		const minCompleteCount = 20
		answers = slices.DeleteFunc(answers, func(answer *trace.Answer) bool { return answer.Status != trace.Complete })
		if len(answers) < minCompleteCount {
			t.Errorf("%d answers are complete, expected at least %d", len(answers), minCompleteCount)
		}
		for _, answer := range answers {
			if index := slices.IndexFunc(answer.Traces, blamesHealthyHost); index >= 0 {
				t.Errorf("the cause %+v blames %s", answer.Traces[index].Cause, healthyHost)
			}
		}
	}
	checkAnswers(t, explainFrom(7400*time.Millisecond))
	withoutRetransmission := explainFrom(9150 * time.Millisecond)
	testutil.ExpectFailure(t, "capture-start", func(t testing.TB) { checkAnswers(t, withoutRetransmission) })
}
