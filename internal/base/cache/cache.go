// Package cache provides a cache that is bounded in bytes and computes each absent value once.
package cache

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Sized is a value that knows its approximate memory use in bytes. The size must not change.
type Sized interface{ Size() int }

// Statistics describes a Cache.
type Statistics struct {
	Size                int64 // bytes
	HitCount, MissCount uint64
}

// Cache evicts the least recently used values. It is safe for concurrent use.
type Cache[Key comparable, Value Sized] struct {
	capacity int64

	mutex      sync.Mutex
	values     *simplelru.LRU[Key, Value]
	flights    map[Key]*flight[Value]
	statistics Statistics
}

// flight is a computation in progress. Its other fields may be read once done is closed.
type flight[Value any] struct {
	done  chan struct{}
	value Value
	// Neither is set after an error.
	shared, private bool
}

// New returns a Cache that holds at most capacity bytes.
func New[Key comparable, Value Sized](capacity int64) *Cache[Key, Value] {
	c := &Cache[Key, Value]{capacity: capacity, flights: map[Key]*flight[Value]{}}
	// NewLRU fails only for a count below 1.
	c.values, _ = simplelru.NewLRU(math.MaxInt, func(_ Key, value Value) { c.statistics.Size -= int64(value.Size()) })
	return c
}

// Get returns the cached value of key, if isValid accepts it.
func (c *Cache[Key, Value]) Get(key Key, isValid func(Value) bool) (value Value, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findValue(key, isValid)
}

func (c *Cache[Key, Value]) findValue(key Key, isValid func(Value) bool) (value Value, found bool) {
	cached, found := c.values.Get(key)
	if !found || !isValid(cached) {
		return value, false
	}
	c.statistics.HitCount++
	return cached, true
}

// Compute is Load for a caller that must not wait for another: it always calls compute.
func (c *Cache[Key, Value]) Compute(key Key, compute func() (value Value, shared bool, err error)) (Value, error) {
	value, shared, err := compute()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.statistics.MissCount++; shared && err == nil {
		c.addValue(key, value)
	}
	return value, err
}

// Load returns the cached value of key if isValid accepts it, and otherwise the result of compute.
//
// Callers wait for a computation of key that is in progress. Its value is cached and given to them only if
// compute returns shared; otherwise they compute their own, in parallel. After an error, one of them takes over.
func (c *Cache[Key, Value]) Load(ctx context.Context, key Key, isValid func(Value) bool,
	compute func() (value Value, shared bool, err error)) (Value, error) {
	for {
		value, current, isOwner := c.findOrStart(key, isValid)
		if current == nil {
			return value, nil
		}
		if isOwner {
			return c.runFlight(key, current, compute)
		}
		select {
		case <-current.done:
			if current.shared && isValid(current.value) {
				return current.value, nil
			} else if current.private {
				return c.Compute(key, compute)
			}
		case <-ctx.Done():
			return value, context.Cause(ctx)
		}
	}
}

// findOrStart returns a valid value, or else the flight of key and whether the caller must run it.
func (c *Cache[Key, Value]) findOrStart(key Key, isValid func(Value) bool) (value Value, current *flight[Value], isOwner bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached, found := c.findValue(key, isValid); found {
		return cached, nil, false
	}
	if current = c.flights[key]; current != nil {
		return value, current, false
	}
	c.statistics.MissCount++
	c.flights[key] = &flight[Value]{done: make(chan struct{})}
	return value, c.flights[key], true
}

func (c *Cache[Key, Value]) runFlight(key Key, current *flight[Value], compute func() (Value, bool, error)) (Value, error) {
	defer c.finishFlight(key, current)
	value, shared, err := compute()
	current.value, current.shared, current.private = value, shared && err == nil, !shared && err == nil
	return value, err
}

func (c *Cache[Key, Value]) finishFlight(key Key, current *flight[Value]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.flights, key)
	close(current.done)
	if current.shared {
		c.addValue(key, current.value)
	}
}

func (c *Cache[Key, Value]) addValue(key Key, value Value) {
	c.values.Remove(key)
	c.values.Add(key, value)
	for c.statistics.Size += int64(value.Size()); c.statistics.Size > c.capacity; {
		c.values.RemoveOldest()
	}
}

// Statistics returns the current size and the counts since New.
func (c *Cache[Key, Value]) Statistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.statistics
}
