package export

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestExportsOfCauseOnlyAnswers(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 10, HostRate: 300, Seed: 2, QueryCount: 1, ProfileMessages: 10_000, Provoke: true})
	engine, request := w.NewEngine(t, w.Captures, query.Options{}), w.ReadQueries(t, workload.QueriesFile)[0]
	newSubject := func(queries ...trace.Query) *Subject {
		subject := &Subject{Model: w.Model, Source: w.Captures, Queries: queries}
		for _, current := range queries {
			subject.Answers = append(subject.Answers, workloadtest.Explain(t, engine, current))
		}
		return subject
	}
	causeRequest := request
	causeRequest.CauseOnly = true
	whole, causes := newSubject(request), newSubject(causeRequest)
	if !slices.ContainsFunc(causes.Answers[0].Traces[0].Steps, func(step trace.Step) bool { return step.Unexpanded }) {
		t.Fatal("the cause-only answer has no unexpanded step")
	}
	for _, format := range []string{"html", "pcapng", "otlp"} {
		marker := map[string]string{"html": `"unexpanded":true`, "pcapng": "; unexpanded", "otlp": "kilntrace.unexpanded"}[format]
		if !bytes.Contains(exportBytes(t, format, causes), []byte(marker)) || bytes.Contains(exportBytes(t, format, whole), []byte(marker)) {
			t.Errorf("format %s: expected %q only in the cause-only export", format, marker)
		}
	}
	expected, bundle := causes.Answers[0].AppendJSON(nil), exportBytes(t, "bundle", causes)
	result, err := Verify(t.Context(), bundle, "")
	testutil.NoError(t, err)
	if !bytes.Equal(result.Answers[0].AppendJSON(nil), expected) || len(bundle) >= len(exportBytes(t, "bundle", whole)) {
		t.Error("expected a bundle that reproduces the cause-only answer, and is smaller than that of the whole trace")
	}
	merged, err := newSubject(causeRequest, request).mergeAnswers(t.Context())
	testutil.NoError(t, err)
	if !reflect.DeepEqual(merged, MergeAnswers(whole.Answers)) {
		t.Error("a cause-only and a whole answer do not merge into the whole one")
	}
}
