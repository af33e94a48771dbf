//go:build unix

package query_test

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// segmentSource serves each tile of its Source from a segment in memory, as a collector with a warm page cache does.
type segmentSource struct {
	capture.Source
	windows   sync.Map // from recordKey to api.EncodedWindow
	readCount atomic.Int64
}

func (s *segmentSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	s.readCount.Add(1)
	key := recordKey{host: host, start: span.Start}
	if encoded, found := s.windows.Load(key); found {
		return encoded.(api.EncodedWindow).Decode()
	}
	window, err := s.Source.ReadWindow(ctx, host, span)
	if err != nil {
		return window, err
	}
	frames, err := window.ReadFrames()
	if err != nil || len(frames) == 0 || len(window.Drops) > 0 {
		return window, err
	}
	data, err := segment.Encode(segment.Header{Host: host, Range: span}, frames)
	s.windows.Store(key,
		api.EncodedWindow{Segments: [][]byte{data}, Pieces: []api.Piece{{Range: span}}, Missing: window.Missing})
	return window, err
}

// BenchmarkStoredQuery times one query from segments and records to JSON, with an empty cache.
func BenchmarkStoredQuery(b *testing.B) {
	w := openBenchmarkWorkload(b)
	source := &segmentSource{Source: w.Captures}
	records := &memoryRecords{records: map[recordKey][]byte{}}
	resources := query.NewResources(4<<30, query.DefaultMaxSteps)
	engine := w.NewEngine(b, source, query.Options{Resources: resources, Records: records})
	storeSpan(b, engine.NewSession(query.SessionOptions{}), getSpan(b, w).Widen(timeline.SlotLength))
	runQueries := func(name, fileName string) {
		queries := w.ReadQueries(b, fileName)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			source.readCount.Store(0)
			start := readProcessorTime(b)
			for index := 0; b.Loop(); index++ {
				resources.ReplaceCache(4 << 30)
				testutil.NoError(b, workloadtest.Explain(b, engine, queries[index%len(queries)]).WriteJSON(io.Discard))
			}
			b.ReportMetric(float64(readProcessorTime(b)-start)/1e6/float64(b.N), "cpu-ms/op")
			b.ReportMetric(float64(source.readCount.Load())/float64(b.N), "tiles/op")
		})
	}
	runQueries("failure", workload.QueriesFile)
	runQueries("window", workload.WindowQueriesFile)
	for key := range records.records {
		if key.variant == engine.GetVariant(query.Decisions) {
			delete(records.records, key)
		}
	}
	runQueries("failure-without-decisions", workload.QueriesFile)
}
