package query_test

import (
	"bytes"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

// An overloaded collector follows only the causes, and nothing but an unexpanded step shows that.
func TestCausesWithoutAnUnexpandedStepAreTheWholeAnswer(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "loss")
	engine, start, comparedCount := w.NewEngine(t, w.Captures, query.Options{}), trace.Time(getSpan(t, w).Start+2e9), 0
	for offset := trace.Time(0); offset < 500e6; offset += 1e6 {
		request := trace.Query{Start: start + offset, End: start + offset + 1e6, CauseOnly: true}
		reduced, err := executeQuery(t, engine.NewSession(query.SessionOptions{}), request)
		testutil.NoError(t, err)
		if len(reduced.Traces) == 0 || slices.ContainsFunc(reduced.Traces, func(next trace.Trace) bool {
			return slices.ContainsFunc(next.Steps, func(step trace.Step) bool { return step.Unexpanded })
		}) {
			continue
		}
		request.CauseOnly = false
		whole, err := executeQuery(t, engine.NewSession(query.SessionOptions{}), request)
		testutil.NoError(t, err)
		if comparedCount++; !bytes.Equal(reduced.AppendJSON(nil), whole.AppendJSON(nil)) {
			t.Fatalf("the causes of %+v are %.2000s\nand the whole answer is %.2000s", request, reduced.AppendJSON(nil), whole.AppendJSON(nil))
		}
	}
	if comparedCount < 10 {
		t.Errorf("%d answers were compared, expected at least 10", comparedCount)
	}
}
