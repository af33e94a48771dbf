package query_test

import (
	"context"
	"sync/atomic"
	"testing"

	"kilntrace/internal/engine/query"
)

// engineOwners serves every tile from one engine.
type engineOwners struct {
	engine      *query.Engine
	servedCount atomic.Int64
}

func (o *engineOwners) runTasks(ctx context.Context, tasks []query.Task) [][]byte {
	data, err := o.engine.NewSession(query.SessionOptions{}).ServeTask(ctx, tasks[0])
	if err == nil {
		o.servedCount.Add(1)
	}
	return [][]byte{data}
}

// A call for a tile names no format, so the record itself must show that its owner runs another build.
func TestRecordOfAnOwnerWithAnotherFormatIsRecomputed(t *testing.T) {
	t.Parallel()
	w := simulateBusyWorkload(t, "full")
	source := &maskedSource{Source: w.Captures}
	queries := listTestQueries(t, w)[:4]
	newEngine := func(resources *query.Resources) *query.Engine {
		records := &memoryRecords{records: map[recordKey][]byte{}}
		return w.NewEngine(t, source, query.Options{History: source, Records: records, Resources: resources})
	}
	expected := explainAll(t, newEngine(nil), query.SessionOptions{}, queries)
	for _, isForeign := range []bool{false, true} {
		owners := &engineOwners{engine: newEngine(nil)}
		if isForeign {
			owners.engine.ChangeVariants()
		}
		resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
		actual := explainAll(t, newEngine(resources), query.SessionOptions{Remote: taskRunner{query.TileTask, 0, owners.runTasks}, Delegates: true}, queries)
		expectEqualAnswers(t, "with owners", queries, actual, expected)
		decodedCount := resources.DecodedTileCount.Load()
		if owners.servedCount.Load() == 0 || (resources.SolvedTileCount.Load() > 0) != isForeign {
			t.Errorf("isForeign=%t: the owner served %d tiles, and the caller decoded %d and solved %d", isForeign,
				owners.servedCount.Load(), decodedCount, resources.SolvedTileCount.Load())
		}
	}
}
