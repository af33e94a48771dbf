//go:build unix

package query_test

import (
	"bytes"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestQueryOfAStoredBacklogSolvesNoDraft(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "link-interruption", HostCount: 12, HostRate: 150, Seed: 1, ProfileMessages: 10_000, QueryCount: 5})
	records := &memoryRecords{records: map[recordKey][]byte{}}
	fromFiles := w.NewEngine(t, w.Captures, query.Options{})
	storeSpan(t, w.NewEngine(t, w.Captures, query.Options{Records: records}).NewSession(query.SessionOptions{}), getSpan(t, w).Widen(timeline.SlotLength))
	countTileReads := func() int64 {
		source := &segmentSource{Source: w.Captures}
		engine := w.NewEngine(t, source, query.Options{Records: records})
		for _, request := range w.ReadQueries(t, workload.QueriesFile) {
			if !bytes.Equal(workloadtest.Explain(t, engine, request).AppendJSON(nil), workloadtest.Explain(t, fromFiles, request).AppendJSON(nil)) {
				t.Errorf("query %+v has another answer from records than from files", request)
			}
		}
		return source.readCount.Load()
	}
	storedCount := countTileReads()
	engine := w.NewEngine(t, w.Captures, query.Options{})
	for key := range records.records {
		if key.variant != engine.GetVariant(query.Deltas) && key.variant != engine.GetVariant(query.Decisions) {
			delete(records.records, key)
		}
	}
	if computedCount := countTileReads(); storedCount >= computedCount {
		t.Errorf("the queries read %d tiles with stored backlogs, expected fewer than the %d without", storedCount, computedCount)
	}
}
