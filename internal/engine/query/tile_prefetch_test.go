package query_test

import (
	"context"
	"sync/atomic"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/workload/workloadtest"
)

// importingSource lacks a tile of host at the first read, and has it from then on. It implements query.History.
type importingSource struct {
	capture.Source
	host       string
	tile       timeline.Tile
	generation atomic.Uint64
}

func (s *importingSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if host == s.host && span.Overlaps(s.tile.Range()) && s.generation.CompareAndSwap(0, 1) {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotCaptured}}}, nil
	}
	return s.Source.ReadWindow(ctx, host, span)
}

func (s *importingSource) CoverageGeneration() uint64 { return s.generation.Load() }

func (s *importingSource) GetCoverageVersion(timeline.Range, ...string) uint64 {
	return s.generation.Load()
}

func TestImportAfterAPrefetchLeavesNoStaleResult(t *testing.T) {
	w := simulateWorkload(t, "full")
	source := &importingSource{Source: w.Captures, host: w.Captures.Hosts()[0], tile: timeline.TileAt(getSpan(t, w).Start + 3e9)}
	engine := w.NewEngine(t, source, query.Options{History: source, Records: &memoryRecords{records: map[recordKey][]byte{}}})
	start := trace.Time(source.tile.Range().Start)
	request := trace.Query{Start: start, End: start + 1e7, Host: source.host}
	workloadtest.Explain(t, engine, request) // a collector discards this answer, since the coverage has changed
	if answer := workloadtest.Explain(t, engine, request); answer.Status != trace.Complete {
		t.Errorf("after the import, the answer lacks %+v", answer.Missing)
	}
}
