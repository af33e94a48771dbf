package dispatch

import (
	"context"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/schedule"
)

// Batcher joins the requests for one target into few calls. It is safe for concurrent use.
type Batcher[Target comparable, Request, Response any] struct {
	maxCount int
	getDelay func() time.Duration
	call     func(Target, []Request) []Response

	mutex sync.Mutex
	open  map[Target]*batch[Request, Response]
}

type batch[Request, Response any] struct {
	requests []Request
	result   batchResult[Response]
}

// batchResult holds responses once done is closed.
type batchResult[Response any] struct {
	done      chan struct{}
	responses []Response
}

// Promise is the future response to one request. The zero value yields the zero Response.
type Promise[Response any] struct {
	result *batchResult[Response]
	index  int
}

// NewBatcher returns a Batcher that passes call at most maxCount requests. call returns a response for each, or nil. A
// request waits for others for at most the result of getDelay, or until Flush if that is nil.
func NewBatcher[Target comparable, Request, Response any](maxCount int, getDelay func() time.Duration,
	call func(Target, []Request) []Response) *Batcher[Target, Request, Response] {
	return &Batcher[Target, Request, Response]{maxCount: maxCount, getDelay: getDelay, call: call,
		open: map[Target]*batch[Request, Response]{}}
}

// Add queues request. It never blocks.
func (b *Batcher[Target, Request, Response]) Add(target Target, request Request) Promise[Response] {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.open) == 0 && b.getDelay != nil {
		time.AfterFunc(b.getDelay(), b.Flush)
	}
	current := b.open[target]
	if current == nil {
		current = &batch[Request, Response]{result: batchResult[Response]{done: make(chan struct{})}}
		b.open[target] = current
	}
	current.requests = append(current.requests, request)
	if len(current.requests) == b.maxCount {
		b.startCall(target)
	}
	return Promise[Response]{&current.result, len(current.requests) - 1}
}

// Flush starts the calls of all queued requests.
func (b *Batcher[Target, Request, Response]) Flush() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for target := range b.open {
		b.startCall(target)
	}
}

// startCall requires the mutex.
func (b *Batcher[Target, Request, Response]) startCall(target Target) {
	started := b.open[target]
	delete(b.open, target)
	go func() {
		defer close(started.result.done)
		if responses := b.call(target, started.requests); len(responses) == len(started.requests) {
			started.result.responses = responses
		}
	}()
}

// WaitForAll returns the response of each promise, or the zero value where its call fails or ctx ends first.
func WaitForAll[Response any](ctx context.Context, promises []Promise[Response]) []Response {
	responses := make([]Response, len(promises))
	if !slices.ContainsFunc(promises, func(promise Promise[Response]) bool { return promise.result != nil }) {
		return responses
	}
	defer schedule.Block(ctx)()
	for index, promise := range promises {
		if promise.result == nil {
			continue
		}
		select {
		case <-promise.result.done:
		case <-ctx.Done():
			return responses
		}
		if promise.result.responses != nil {
			responses[index] = promise.result.responses[promise.index]
		}
	}
	return responses
}
