// Package unsent frees the memory of responses that slow clients have yet to read, once other requests need it.
package unsent

import (
	"slices"
	"sync"
	"time"
)

const (
	// MinSendTime is how long a client may read a response before it can be aborted.
	MinSendTime = 10 * time.Second
	// abortTimeout limits the wait for the handler of an aborted response.
	abortTimeout = time.Second
)

// List holds the responses that are being sent under one memory limit. The zero value is ready for concurrent use.
type List struct {
	mutex     sync.Mutex
	responses []*response // sorted by startedAt
}

type response struct {
	startedAt time.Time
	abort     func()
	removed   chan struct{}
}

// AddResponse registers a response whose sending starts now. abort makes its writes fail, and must not block. The
// caller frees the response's share of the limit and then calls remove, after which abort is not called.
func (l *List) AddResponse(abort func()) (remove func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	added := &response{time.Now(), abort, make(chan struct{})}
	l.responses = append(l.responses, added)
	return func() {
		l.deleteResponse(added)
		close(added.removed)
	}
}

// AbortUntil aborts responses older than MinSendTime, the oldest first, until isWithinLimit returns true. It returns the
// last result of isWithinLimit.
func (l *List) AbortUntil(isWithinLimit func() bool) bool {
	for !isWithinLimit() {
		aborted := l.abortOldest()
		if aborted == nil {
			return isWithinLimit()
		}
		select {
		case <-aborted.removed:
		case <-time.After(abortTimeout):
			l.deleteResponse(aborted)
		}
	}
	return true
}

// abortOldest returns nil if no response is older than MinSendTime. The response stays in l, so that a concurrent caller
// waits for it too, instead of aborting another.
func (l *List) abortOldest() *response {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.responses) == 0 || time.Since(l.responses[0].startedAt) < MinSendTime {
		return nil
	}
	l.responses[0].abort()
	return l.responses[0]
}

func (l *List) deleteResponse(deleted *response) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.responses = slices.DeleteFunc(l.responses, func(other *response) bool { return other == deleted })
}
