package query_test

import (
	"maps"
	"sync/atomic"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

// countingRecords counts the records that are read.
type countingRecords struct {
	*memoryRecords
	readCount atomic.Int64
}

func (c *countingRecords) Get(host string, span timeline.Range, variant uint64) ([]byte, bool) {
	c.readCount.Add(1)
	return c.memoryRecords.Get(host, span, variant)
}

func TestFailureIndexSavesReadsAndChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for _, scenarioName := range []string{"loss", "controller-death"} {
		w := simulateWorkload(t, scenarioName)
		source := &maskedSource{Source: w.Captures}
		span := getSpan(t, w)
		queries := listTestQueries(t, w)
		for start := span.Start; start < span.End; start += 37e6 {
			request := trace.Query{Start: trace.Time(start), End: trace.Time(start + 40e6), Failures: true}
			byType, byComponent := request, request
			byType.Type = w.Model.Types[len(queries)%len(w.Model.Types)].Name
			byComponent.Component = w.Model.Deployment.Components[len(queries)/3%len(w.Model.Deployment.Components)].Name
			queries = append(queries, request, byType, byComponent)
		}
		indexed := presolveWorkload(t, w, source, query.SessionOptions{})
		unindexed := &memoryRecords{records: maps.Clone(indexed.records)}
		maps.DeleteFunc(unindexed.records, func(key recordKey, _ []byte) bool { return key.host == query.SiteName })
		explainWith := func(records *memoryRecords) (answers [][]byte, readCount int64) {
			counted := &countingRecords{memoryRecords: records}
			for index := range queries {
				// An engine of its own has empty caches, which no prefetch of the previous query still reads.
				resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
				engine := w.NewEngine(t, source, query.Options{Resources: resources, History: source, Records: counted})
				answers = append(answers, explainAll(t, engine, query.SessionOptions{}, queries[index:index+1])...)
			}
			return answers, counted.readCount.Load()
		}
		expected, unindexedCount := explainWith(unindexed)
		actual, indexedCount := explainWith(indexed)
		expectEqualAnswers(t, scenarioName, queries, actual, expected)
		if indexedCount > unindexedCount*3/4 {
			t.Errorf("%s: %d records were read with the index, and %d without", scenarioName, indexedCount, unindexedCount)
		}
	}
}

func TestFailureIndexIsIncompleteWhileADeltaIsAbsent(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "loss")
	source := &maskedSource{Source: w.Captures}
	queries := listTestQueries(t, w)
	expected := explainAll(t, w.NewEngine(t, source, query.Options{}), query.SessionOptions{}, queries)
	records := presolveWorkload(t, w, source, query.SessionOptions{})
	slot := timeline.SlotAt(int64(queries[0].Start))
	engine := w.NewEngine(t, source, query.Options{History: source, Records: records})
	deltaKey := recordKey{w.Captures.Hosts()[0], slot.Range().Start, engine.GetVariant(query.Deltas)}
	delta := records.records[deltaKey]
	delete(records.records, recordKey{query.SiteName, slot.Range().Start, engine.GetVariant(query.FailureIndex)})
	for _, stored := range [][]byte{nil, delta} {
		records.records[deltaKey] = stored
		isComplete, err := engine.NewSession(query.SessionOptions{}).StoreFailureIndex(t.Context(), slot)
		testutil.NoError(t, err)
		if isComplete != (stored != nil) {
			t.Errorf("with a delta of %d bytes, isComplete is %t", len(stored), isComplete)
		}
		reader := w.NewEngine(t, source, query.Options{History: source, Records: records})
		expectEqualAnswers(t, "with the new index", queries, explainAll(t, reader, query.SessionOptions{}, queries), expected)
	}
}
