package query_test

import (
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
)

func TestDecisionsWithValidHeaderAndInvalidRunsChangeNoAnswer(t *testing.T) {
	t.Parallel()
	w := simulateBusyWorkload(t, "full")
	source := &maskedSource{Source: w.Captures}
	queries := listTestQueries(t, w)
	records := presolveWorkload(t, w, source, query.SessionOptions{})
	options := query.Options{History: source, Records: records}
	engine := w.NewEngine(t, source, options)
	expected := explainAll(t, engine, query.SessionOptions{}, queries)
	for key, data := range records.records {
		if key.variant == engine.GetVariant(query.Decisions) {
			truncated, err := query.TruncateSolutions(data, timeline.TileAt(key.start))
			testutil.NoError(t, err)
			records.records[key] = truncated
		}
	}
	actual := explainAll(t, w.NewEngine(t, source, options), query.SessionOptions{}, queries)
	expectEqualAnswers(t, "truncated decisions", queries, actual, expected)
}
