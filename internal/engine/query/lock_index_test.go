package query_test

import (
	"maps"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

func TestLockIndexIsStoredForCoveredSlotsAndChangesNoAnswer(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "locks")
	source := &maskedSource{Source: w.Captures}
	span := getSpan(t, w)
	queries := listTestQueries(t, w)
	records := presolveWorkload(t, w, source, query.SessionOptions{})
	unindexed := &memoryRecords{records: maps.Clone(records.records)}
	engine := w.NewEngine(t, source, query.Options{History: source, Records: records})
	for host := range w.Model.Deployment.Hosts {
		for slot := timeline.SlotAt(span.Start) - 1; slot <= timeline.SlotAt(span.End)+1; slot++ {
			testutil.NoError(t, engine.NewSession(query.SessionOptions{}).StoreLockIndex(t.Context(), deployment.HostIndex(host), slot))
		}
	}
	if len(records.records) == len(unindexed.records) {
		t.Fatal("no lock index was stored")
	}
	for key := range records.records {
		if key.variant == engine.GetVariant(query.LockIndex) && (key.start < span.Start || key.start+timeline.SlotLength > span.End) {
			t.Errorf("%+v has an index, although the captures cover only %v", key, span)
		}
	}
	explainWith := func(records *memoryRecords) [][]byte {
		return explainAll(t, w.NewEngine(t, source, query.Options{History: source, Records: records}), query.SessionOptions{}, queries)
	}
	expectEqualAnswers(t, "with lock indexes", queries, explainWith(records), explainWith(unindexed))
}
