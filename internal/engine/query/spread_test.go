package query_test

import (
	"context"
	"math"
	"sync/atomic"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/workload/workloadtest"
)

// localWorkers runs jobs on two other engines in this process.
type localWorkers struct {
	ctx     context.Context
	servers []*query.Session
	// maxJobCount is the number of jobs after which the workers fail.
	maxJobCount           int64
	jobCount, outputCount atomic.Int64
}

func newLocalWorkers(t *testing.T, w *workloadtest.Workload, source *maskedSource,
	pending []query.PendingRange) *localWorkers {
	workers := &localWorkers{ctx: t.Context(), maxJobCount: math.MaxInt64}
	for range 2 {
		session := w.NewEngine(t, source, query.Options{History: source}).NewSession(query.SessionOptions{Pending: pending})
		workers.servers = append(workers.servers, session)
	}
	return workers
}

func (w *localWorkers) runTasks(_ context.Context, tasks []query.Task) [][]byte {
	if w.jobCount.Add(1) > w.maxJobCount {
		return [][]byte{nil}
	}
	output, err := w.servers[int(tasks[0].Host)%(len(w.servers)+1)-1].ServeTask(w.ctx, tasks[0])
	if err == nil {
		w.outputCount.Add(1)
	}
	return [][]byte{output}
}

func TestSpreadQueryGivesTheSameAnswer(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "loss")
	span := getSpan(t, w)
	var queries []trace.Query
	for _, start := range []int64{span.Start, span.Start + 2_800e6, span.End - 200e6} {
		queries = append(queries, trace.Query{Start: trace.Time(start), End: trace.Time(start + 300e6)})
	}
	absent := timeline.Range{Start: span.Start + 3e9, End: math.MaxInt64}
	whole, masked := &maskedSource{Source: w.Captures}, &maskedSource{Source: w.Captures}
	masked.setMask(timeline.Missing{Host: w.Model.Deployment.Hosts[1].Name, Range: absent, Reason: timeline.NotCaptured})
	silent := []query.PendingRange{{Host: 1, Range: absent, IsSilent: true}}
	for name, test := range map[string]struct {
		source, workerSource   *maskedSource
		pending, workerPending []query.PendingRange
		maxJobCount            int64
	}{
		"equal views":           {whole, whole, nil, nil, math.MaxInt64},
		"silent agent":          {whole, whole, silent, silent, math.MaxInt64},
		"failing workers":       {whole, whole, nil, nil, 7},
		"workers with less":     {whole, masked, nil, nil, math.MaxInt64},
		"workers with more":     {masked, whole, nil, nil, math.MaxInt64},
		"workers with no agent": {whole, whole, nil, silent, math.MaxInt64},
	} {
		options := query.SessionOptions{Pending: test.pending}
		expected := explainAll(t, w.NewEngine(t, test.source, query.Options{}), options, queries)
		workers := newLocalWorkers(t, w, test.workerSource, test.workerPending)
		workers.maxJobCount = test.maxJobCount
		options.Remote, options.Delegates = taskRunner{query.JobTask, len(workers.servers), workers.runTasks}, true
		actual := explainAll(t, w.NewEngine(t, test.source, query.Options{History: test.source}), options, queries)
		expectEqualAnswers(t, name, queries, actual, expected)
		if outputCount := workers.outputCount.Load(); outputCount < 7 || outputCount != min(workers.jobCount.Load(), test.maxJobCount) {
			t.Errorf("%s: %d of %d jobs had an output", name, outputCount, workers.jobCount.Load())
		}
	}
}
