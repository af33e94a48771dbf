package rpc

import (
	"context"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// maxQueueSize is the size of the unsent frames, in bytes, at which responses block and new calls fail.
	maxQueueSize = 16 << 20
	// maxSpareSize is the capacity, in bytes, above which a written buffer is not reused.
	maxSpareSize = 4 << 20
)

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

	mutex    sync.Mutex
	notFull  sync.Cond
	queue    []byte
	isClosed bool
}

// newFrameWriter returns a frameWriter that discards every frame once ctx has ended.
func newFrameWriter(ctx context.Context) *frameWriter {
	w := &frameWriter{flushRequests: newSignal()}
	w.notFull.L = &w.mutex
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

// enqueueFrame never blocks.
func (w *frameWriter) enqueueFrame(next frame) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isClosed {
		w.queue = appendFrame(w.queue, next)
		w.flushRequests.notify()
	}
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
