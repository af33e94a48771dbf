package membership

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// coalesceInterval is the mean interval of the calls that a coalescer makes at once, and the delay of the others.
const coalesceInterval = 10 * time.Millisecond

// coalescer bounds the rate of a function whose callers need only a call that starts after theirs. It keeps the
// cost of refusing queries small in an overload.
type coalescer struct {
	run     func(context.Context) error // must have a timeout
	limiter *rate.Limiter

	mutex sync.Mutex
	next  *sharedCall // has not started
}

type sharedCall struct {
	done chan struct{}
	err  error
}

func newCoalescer(run func(context.Context) error) *coalescer {
	const burst = 200
	return &coalescer{run: run, limiter: rate.NewLimiter(rate.Every(coalesceInterval), burst)}
}

// runCall returns the result of a call that starts after this one.
func (c *coalescer) runCall(ctx context.Context) error {
	if c.limiter.Allow() {
		return c.run(ctx)
	}
	shared := c.joinNextCall()
	select {
	case <-shared.done:
		return shared.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (c *coalescer) joinNextCall() *sharedCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.next == nil {
		c.next = &sharedCall{done: make(chan struct{})}
		time.AfterFunc(coalesceInterval, c.runNextCall)
	}
	return c.next
}

func (c *coalescer) runNextCall() {
	c.mutex.Lock()
	shared := c.next
	c.next = nil
	c.mutex.Unlock()
	shared.err = c.run(context.Background())
	close(shared.done)
}
