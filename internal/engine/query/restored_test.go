package query_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestRestoredTilesLeaveTheCacheAfterTheirQueries(t *testing.T) {
	const cacheSize = 16 << 20
	w := simulateWorkload(t, "full")
	source := &maskedSource{Source: w.Captures}
	queries := listTestQueries(t, w)
	records := presolveWorkload(t, w, source, query.SessionOptions{})
	recordSize := 0
	for _, data := range records.records {
		recordSize += len(data) + 2048 // with the overhead of its entry
	}
	resources := query.NewResources(cacheSize, query.DefaultMaxSteps)
	engine := w.NewEngine(t, source, query.Options{Resources: resources, History: source, Records: records})
	explainAll(t, engine, query.SessionOptions{}, queries)
	if size, maxSize := resources.CacheStatistics().Size, int64(cacheSize/16+recordSize); size > maxSize {
		t.Errorf("the cache holds %d bytes after the queries, expected at most %d", size, maxSize)
	}
}

// rendezvousSource holds the reads of one host's segments until both its records have been requested.
type rendezvousSource struct {
	capture.Source
	*memoryRecords
	t         *testing.T
	host      string
	requested map[uint64]func()
	done      []chan struct{}
}

func (s *rendezvousSource) Get(host string, span timeline.Range, variant uint64) ([]byte, bool) {
	if host == s.host {
		s.requested[variant]()
	}
	return s.memoryRecords.Get(host, span, variant)
}

func (s *rendezvousSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	for index := 0; index < len(s.done) && host == s.host; index++ {
		select {
		case <-s.done[index]:
		case <-time.After(10 * time.Second):
			s.t.Errorf("column %d of host %s was not requested during the read of its segments", index, host)
		}
	}
	return s.Source.ReadWindow(ctx, host, span)
}

func TestSegmentsAndRecordsOfATileAreReadAtOnce(t *testing.T) {
	w := simulateWorkload(t, "full")
	records := presolveWorkload(t, w, &maskedSource{Source: w.Captures}, query.SessionOptions{})
	source := &rendezvousSource{Source: w.Captures, memoryRecords: records, t: t, host: w.Captures.Hosts()[0],
		requested: map[uint64]func(){}}
	engine := w.NewEngine(t, source, query.Options{History: &maskedSource{Source: w.Captures}, Records: source})
	for column := range query.ColumnCount {
		done := make(chan struct{})
		source.done = append(source.done, done)
		source.requested[engine.GetVariant(column)] = sync.OnceFunc(func() { close(done) })
	}
	start := w.ReadQueries(t, workload.QueriesFile)[0].Start
	if answer := workloadtest.Explain(t, engine, trace.Query{Start: start, End: start + 50e6, Host: source.host}); len(answer.Traces) == 0 {
		t.Error("the query selects no message")
	}
}
