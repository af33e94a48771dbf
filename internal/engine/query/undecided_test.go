package query_test

import (
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestSkewedAnswerNamesNoInternalReason(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "loss", HostCount: 6, HostRate: 100, Seed: 1, ProfileMessages: 10_000})
	hosts, origin := w.Captures.Hosts(), getSpan(t, w).Start
	for index, host := range hosts {
		source := &maskedSource{Source: workloadtest.ShiftClocks(w.Captures, hosts[index:index+1], 25e8)}
		source.setMask(timeline.Missing{Host: host, Range: timeline.Range{Start: origin + 5e9, End: origin + 60e9}, Reason: timeline.NotFlushed})
		session := w.NewEngine(t, source, query.Options{History: source}).NewSession(query.SessionOptions{})
		answer, err := executeQuery(t, session, trace.Query{Start: trace.Time(origin), End: trace.Time(origin + 6e9)})
		testutil.NoError(t, err)
		for _, missing := range answer.Missing {
			if missing.Reason == "undecided" {
				t.Errorf("with the clock of %s ahead, the answer names %v", host, missing)
			}
		}
	}
}
