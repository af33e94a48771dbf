package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minTimePerByte is the time that a hedge waits for each byte in flight on a fast link, and maxTimePerByte on the slowest.
	minTimePerByte = 250 * time.Nanosecond
	maxTimePerByte = 100 * time.Microsecond
	// minMeasuredSize is the size in flight below which a long request says more about the collector than about the link.
	minMeasuredSize = 64 << 10
)

// linkSpeed estimates how long an Uploader's link takes for a byte. A hedge that starts while the first copy is still being
// sent only halves the rate of both. The zero value is ready for concurrent use.
type linkSpeed struct{ timePerByte atomic.Int64 }

// estimateTransfer returns a generous estimate of the time for size bytes.
func (l *linkSpeed) estimateTransfer(size int) time.Duration {
	return time.Duration(size) * max(time.Duration(l.timePerByte.Load()), minTimePerByte)
}

// recordTransfer takes a request that lasted for elapsed, with size bytes in flight.
func (l *linkSpeed) recordTransfer(size int, elapsed time.Duration) {
	byteCount := time.Duration(max(size, 1))
	if size >= minMeasuredSize {
		l.timePerByte.Store(int64(min(2*(elapsed-minHedgeDelay)/byteCount, maxTimePerByte)))
	} else if bound := int64(2 * elapsed / byteCount); bound < l.timePerByte.Load() {
		l.timePerByte.Store(bound)
	}
}

// WaitForBandwidthFunc returns nil once size bytes may be sent.
type WaitForBandwidthFunc func(ctx context.Context, size int) error

type repeatLimitKey struct{}

// WithRepeatLimit returns a context in which Uploader.Upload calls wait before it sends a batch to a further collector.
// The caller accounts for the first copy.
func WithRepeatLimit(ctx context.Context, wait WaitForBandwidthFunc) context.Context {
	return context.WithValue(ctx, repeatLimitKey{}, wait)
}

// copyCredit counts the copies of one batch that may be sent without a wait.
type copyCredit struct {
	mutex sync.Mutex // so that one copy waits at a time
	count atomic.Int64
}

// acquireCopy takes a credit, or else waits for the limit of WithRepeatLimit.
func (c *copyCredit) acquireCopy(ctx context.Context, size int) error {
	wait, isLimited := ctx.Value(repeatLimitKey{}).(WaitForBandwidthFunc)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isLimited || c.count.Load() > 0 {
		c.count.Add(-1)
		return nil
	}
	return wait(ctx, size)
}
