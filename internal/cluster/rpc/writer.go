package rpc

import (
	"context"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// batchDelay is how long a batched frame waits for other frames.
	batchDelay = 10 * time.Millisecond
	// maxQueueSize is the size of the unsent frames, in bytes, at which responses block and new calls fail.
	maxQueueSize = 16 << 20
	// maxSpareSize is the capacity, in bytes, above which a written buffer is not reused.
	maxSpareSize = 4 << 20
)

type batchingKey struct{}

// WithBatching returns a context for background work. Its calls and their responses each wait up to
// batchDelay, so that they share network packets.
func WithBatching(ctx context.Context) context.Context {
	return context.WithValue(ctx, batchingKey{}, true)
}

func hasBatching(ctx context.Context) bool { return ctx.Value(batchingKey{}) != nil }

// signal wakes one goroutine. Notifications that it has not yet received count as one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// frameWriter coalesces the frames of many goroutines into few writes.
type frameWriter struct {
	flushRequests signal
	batchTimer    *time.Timer

	mutex    sync.Mutex
	notFull  sync.Cond
	queue    []byte
	isClosed bool
}

// newFrameWriter returns a frameWriter that discards every frame once ctx has ended.
func newFrameWriter(ctx context.Context) *frameWriter {
	w := &frameWriter{flushRequests: newSignal()}
	w.notFull.L, w.batchTimer = &w.mutex, time.AfterFunc(batchDelay, w.flushRequests.notify)
	context.AfterFunc(ctx, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.queue, w.isClosed = nil, true
		w.notFull.Broadcast()
	})
	return w
}

// isFull reports whether the queue has reached maxQueueSize.
func (w *frameWriter) isFull() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.queue) >= maxQueueSize
}

// waitUntilNotFull blocks while the queue is full.
func (w *frameWriter) waitUntilNotFull() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) >= maxQueueSize {
		w.notFull.Wait()
	}
}

// enqueueFrame never blocks. With isBatched, next waits for another frame's write or for batchDelay.
func (w *frameWriter) enqueueFrame(next frame, isBatched bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.isClosed:
		return
	case !isBatched:
		w.flushRequests.notify()
	case len(w.queue) == 0:
		w.batchTimer.Reset(batchDelay)
	}
	w.queue = appendFrame(w.queue, next)
}

// swapQueue returns the queued bytes, and reuses spare for the next ones.
func (w *frameWriter) swapQueue(spare []byte) (queued []byte) {
	if cap(spare) > maxSpareSize {
		spare = nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	select {
	case <-w.flushRequests:
	default:
	}
	w.batchTimer.Stop()
	queued, w.queue = w.queue, spare[:0]
	w.notFull.Broadcast()
	return queued
}

// writeFrames copies the queue to stream until ctx ends or a write fails. It adds its writes to writeCount.
func (w *frameWriter) writeFrames(ctx context.Context, stream io.Writer, writeCount *atomic.Uint64) error {
	var buffer []byte
	for {
		select {
		case <-w.flushRequests:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		// The scheduler runs a woken goroutine next, so without this each frame of a fan-out is a write.
		runtime.Gosched()
		buffer = w.swapQueue(buffer)
		if len(buffer) == 0 {
			continue
		}
		writeCount.Add(1)
		if _, err := stream.Write(buffer); err != nil {
			return err
		}
	}
}
