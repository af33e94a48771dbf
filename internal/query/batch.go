package query

import (
	"context"
	"io"
	"sync"

	"kilntrace/internal/trace"
)

// AnswerFunc returns the formatted answer of the query at index, and its status.
type AnswerFunc func(ctx context.Context, index int) ([]byte, trace.Status, error)

type batchResult struct {
	text   []byte
	status trace.Status
	err    error
}

// WriteAnswers answers count queries, concurrency of them at a time, and writes the answers in order.
// It returns the statuses that occurred, and stops at the first error.
func WriteAnswers(ctx context.Context, output io.Writer, count, concurrency int, answer AnswerFunc) (map[trace.Status]bool, error) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if min(count, concurrency) > 1 {
		answer = retryExclusively(answer)
	}
	statuses := map[trace.Status]bool{}
	var pending []chan batchResult
	for written := 0; written < count; written, pending = written+1, pending[1:] {
		for index := written + len(pending); index < min(count, written+concurrency); index++ {
			done := make(chan batchResult, 1)
			pending = append(pending, done)
			workers.Go(func() {
				text, status, err := answer(ctx, index)
				done <- batchResult{text, status, err}
			})
		}
		result := <-pending[0]
		if result.err != nil {
			return nil, result.err
		}
		if _, err := output.Write(result.text); err != nil {
			return nil, err
		}
		statuses[result.status] = true
	}
	return statuses, nil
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
