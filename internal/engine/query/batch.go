package query

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"

	"kilntrace/internal/engine/trace"
)

// maxBufferedSize is the size in bytes of the answers that wait for earlier ones, above which queries
// start in the order of the output.
const maxBufferedSize = 256 << 20

// AnswerFunc returns the formatted answer of the query at index, and its status.
type AnswerFunc func(ctx context.Context, index int) ([]byte, trace.Status, error)

type batchResult struct {
	index  int
	text   []byte
	status trace.Status
	err    error
}

// batch tracks which queries have started, and which answers wait to be written.
type batch struct {
	byTime, byIndex []int // indexes of queries; those that have started are removed lazily
	started         []bool
	buffered        map[int]batchResult
	bufferedSize    int
	writtenCount    int
	statuses        map[trace.Status]bool
}

// WriteAnswers answers queries, concurrency of them at a time, and writes the answers in order. It starts
// them in the order of their windows, so that queries which share tiles find them still cached. It returns
// the statuses that occurred, and stops at the first error.
func WriteAnswers(ctx context.Context, output io.Writer, queries []trace.Query, concurrency int,
	answer AnswerFunc) (map[trace.Status]bool, error) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if min(len(queries), concurrency) > 1 {
		answer = retryExclusively(answer)
	}
	b := newBatch(queries)
	results := make(chan batchResult, concurrency)
	startedCount := 0
	for finishedCount := range queries {
		for ; startedCount < min(len(queries), finishedCount+concurrency); startedCount++ {
			index := b.takeNext()
			workers.Go(func() {
				text, status, err := answer(ctx, index)
				results <- batchResult{index: index, text: text, status: status, err: err}
			})
		}
		if err := b.addResult(output, <-results); err != nil {
			return nil, err
		}
	}
	return b.statuses, nil
}

func newBatch(queries []trace.Query) *batch {
	b := &batch{started: make([]bool, len(queries)), buffered: map[int]batchResult{}, statuses: map[trace.Status]bool{}}
	for index := range queries {
		b.byIndex = append(b.byIndex, index)
	}
	b.byTime = slices.SortedStableFunc(slices.Values(b.byIndex), func(i, j int) int {
		return cmp.Compare(queries[i].Start, queries[j].Start)
	})
	return b
}

// takeNext returns the index of a query that has not started, and marks it as started.
func (b *batch) takeNext() int {
	queue := &b.byTime
	if b.bufferedSize > maxBufferedSize {
		queue = &b.byIndex
	}
	for b.started[(*queue)[0]] {
		*queue = (*queue)[1:]
	}
	b.started[(*queue)[0]] = true
	return (*queue)[0]
}

// addResult buffers result, and writes every answer that no longer waits for an earlier one.
func (b *batch) addResult(output io.Writer, result batchResult) error {
	if result.err != nil {
		return result.err
	}
	b.buffered[result.index], b.statuses[result.status] = result, true
	b.bufferedSize += len(result.text)
	for ; ; b.writtenCount++ {
		next, found := b.buffered[b.writtenCount]
		if !found {
			return nil
		}
		if _, err := output.Write(next.text); err != nil {
			return err
		}
		delete(b.buffered, next.index)
		b.bufferedSize -= len(next.text)
	}
}

// retryExclusively repeats a refused query once while no other runs, since the batch's own concurrency may
// have caused the refusal.
func retryExclusively(answer AnswerFunc) AnswerFunc {
	var mutex sync.RWMutex
	return func(ctx context.Context, index int) ([]byte, trace.Status, error) {
		mutex.RLock()
		text, status, err := answer(ctx, index)
		mutex.RUnlock()
		if status != trace.Refused {
			return text, status, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		return answer(ctx, index)
	}
}
