// Package cache provides a cache that is bounded in bytes and computes each absent value once.
package cache

import (
	"context"
	"sync"
	"sync/atomic"

	"kilntrace/internal/base/schedule"
)

// Sized is a value that knows its approximate memory use in bytes. The size must not change.
type Sized interface {
	comparable
	Size() int
}

// Statistics describes a Cache.
type Statistics struct {
	Size                int64 // bytes
	HitCount, MissCount uint64
}

// Cache evicts the oldest values, but gives one that was used since it was queued a second pass through the queue.
// Unlike an LRU list, a hit then touches only its own entry; a large cache rarely has any in the processor's cache.
// It is safe for concurrent use.
type Cache[Key comparable, Value Sized] struct {
	capacity int64
	lenders  []*Cache[Key, Value] // see BorrowCapacity
	borrower *Cache[Key, Value]   // of which this is a lender; may be nil

	mutex               sync.Mutex
	entries             map[Key]*entry[Key, Value]
	queue               entry[Key, Value] // the sentinel of a ring, whose next entry is the oldest
	flights             map[flightKey[Key]]*flight[Value]
	size                atomic.Int64 // changes only under the mutex, which a borrower does not take
	hitCount, missCount uint64
	period              int // the number of calls of RemoveOld
}

type entry[Key comparable, Value any] struct {
	value          Value
	isUsed         bool
	size           int64
	addedIn        int // a period
	previous, next *entry[Key, Value]
	key            Key
}

func (e *entry[Key, Value]) unlink() { e.previous.next, e.next.previous = e.next, e.previous }

// linkBefore inserts e into the ring of next.
func (e *entry[Key, Value]) linkBefore(next *entry[Key, Value]) {
	e.previous, e.next = next.previous, next
	e.previous.next, next.previous = e, e
}

// Loader supplies the values of one caller of Cache.Load.
type Loader[Value any] struct {
	// Group selects the callers for whose computations this one may wait.
	Group uint8
	// IsValid reports whether the caller can use a value that another has computed. It may block.
	IsValid func(Value) bool
	// Compute returns the value, and whether other callers may get it.
	Compute func() (value Value, isShared bool, err error)
	// CanReplace, if set, reports whether a shared result of Compute may replace a cached value.
	CanReplace func(cached, computed Value) bool
}

type flightKey[Key comparable] struct {
	key   Key
	group uint8
}

// flight is a computation in progress. Its other fields may be read once done is closed.
type flight[Value any] struct {
	done                   chan struct{} // made by the first caller that waits, under the mutex
	value                  Value
	hasSucceeded, isShared bool
}

// New returns a Cache that holds at most capacity bytes.
func New[Key comparable, Value Sized](capacity int64) *Cache[Key, Value] {
	c := &Cache[Key, Value]{capacity: capacity, entries: map[Key]*entry[Key, Value]{}, flights: map[flightKey[Key]]*flight[Value]{}}
	c.queue.previous, c.queue.next = &c.queue, &c.queue
	return c
}

// BorrowCapacity lets c exceed its capacity by what lenders leave unused.
// It must precede the first use of the caches. No lender may borrow, or lend to another cache.
func (c *Cache[Key, Value]) BorrowCapacity(lenders ...*Cache[Key, Value]) {
	c.lenders = lenders
	for _, lender := range lenders {
		lender.borrower = c
	}
}

// returnCapacity evicts values until c borrows only what its lenders leave unused.
func (c *Cache[Key, Value]) returnCapacity() {
	capacity := c.computeCapacity()
	if c.size.Load() <= capacity {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.size.Load() > capacity {
		c.evictOldest()
	}
}

func (c *Cache[Key, Value]) computeCapacity() int64 {
	capacity := c.capacity
	for _, lender := range c.lenders {
		capacity += lender.capacity - lender.size.Load()
	}
	return capacity
}

// Get returns the cached value of key.
func (c *Cache[Key, Value]) Get(key Key) (value Value, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findValue(key)
}

// findValue requires the mutex.
func (c *Cache[Key, Value]) findValue(key Key) (value Value, found bool) {
	cached := c.entries[key]
	if cached == nil {
		return value, false
	}
	c.hitCount++
	cached.isUsed = true
	return cached.value, true
}

// Add stores value under key.
func (c *Cache[Key, Value]) Add(key Key, value Value) {
	added := &entry[Key, Value]{key: key, value: value, size: int64(value.Size())}
	capacity := c.computeCapacity()
	if c.borrower != nil {
		defer c.borrower.returnCapacity()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.missCount++
	if replaced := c.entries[key]; replaced != nil {
		c.removeEntry(replaced)
	}
	if added.size > capacity {
		return
	}
	for c.size.Add(added.size); c.size.Load() > capacity; {
		c.evictOldest()
	}
	added.addedIn = c.period
	added.linkBefore(&c.queue)
	c.entries[key] = added
}

// Remove deletes the value of key, if there is one.
func (c *Cache[Key, Value]) Remove(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if removed := c.entries[key]; removed != nil {
		c.removeEntry(removed)
	}
}

// RemoveFunc deletes the values whose keys satisfy isObsolete.
func (c *Cache[Key, Value]) RemoveFunc(isObsolete func(Key) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, cached := range c.entries {
		if isObsolete(key) {
			c.removeEntry(cached)
		}
	}
}

// evictOldest removes the oldest entry, or queues it again. Only an entry of the current period is queued again, so
// the queue stays sorted by period. It requires the mutex.
func (c *Cache[Key, Value]) evictOldest() {
	oldest := c.queue.next
	if !oldest.isUsed || oldest.addedIn != c.period {
		c.removeEntry(oldest)
		return
	}
	oldest.isUsed = false
	oldest.unlink()
	oldest.linkBefore(&c.queue)
}

// removeEntry requires the mutex.
func (c *Cache[Key, Value]) removeEntry(removed *entry[Key, Value]) {
	removed.unlink()
	delete(c.entries, removed.key)
	c.size.Add(-removed.size)
}

// RemoveOld ends a period, and deletes the values that were added before the last periodCount. Only a use within the
// period of its addition counts for the eviction of a value.
func (c *Cache[Key, Value]) RemoveOld(periodCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.period++
	for oldest := c.queue.next; oldest != &c.queue && oldest.addedIn < c.period-periodCount; oldest = c.queue.next {
		c.removeEntry(oldest)
	}
}

// Load returns the cached value of key if it is valid, and otherwise computes it.
//
// A caller waits for a computation of key that is in progress in its group. If it cannot use the result, it computes
// its own, in parallel with the other such callers. After an error, one of them takes over.
func (c *Cache[Key, Value]) Load(ctx context.Context, key Key, loader Loader[Value]) (Value, error) {
	var rejected *Value
	for id := (flightKey[Key]{key, loader.Group}); ; {
		value, current, isOwner := c.findOrStart(id, rejected)
		switch {
		case current == nil && loader.IsValid(value):
			return value, nil
		case current == nil:
			rejected = new(value)
			continue
		case isOwner:
			defer c.finishFlight(id, current)
			return c.computeValue(key, loader, current)
		}
		if err := current.waitUntilDone(ctx); err != nil {
			return value, err
		}
		if current.isShared && loader.IsValid(current.value) {
			return current.value, nil
		}
		if current.hasSucceeded {
			return c.computeValue(key, loader, &flight[Value]{})
		}
	}
}

// findOrStart returns a cached value other than rejected, or else the flight of id and whether the caller must run it.
func (c *Cache[Key, Value]) findOrStart(id flightKey[Key], rejected *Value) (value Value, current *flight[Value], isOwner bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached, found := c.findValue(id.key); found && (rejected == nil || cached != *rejected) {
		return cached, nil, false
	}
	current = c.flights[id]
	if current == nil {
		current = &flight[Value]{}
		c.flights[id] = current
		return value, current, true
	}
	if current.done == nil {
		current.done = make(chan struct{})
	}
	return value, current, false
}

func (c *Cache[Key, Value]) computeValue(key Key, loader Loader[Value], current *flight[Value]) (Value, error) {
	value, isShared, err := loader.Compute()
	current.value = value
	current.hasSucceeded = err == nil
	current.isShared = isShared && err == nil
	if !current.isShared {
		return value, err
	}
	if loader.CanReplace != nil {
		if cached, found := c.peekValue(key); found && !loader.CanReplace(cached, value) {
			return value, nil
		}
	}
	c.Add(key, value)
	return value, nil
}

// peekValue is Get without an effect on the statistics or the eviction.
func (c *Cache[Key, Value]) peekValue(key Key) (value Value, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.entries[key]; cached != nil {
		return cached.value, true
	}
	return value, false
}

func (c *Cache[Key, Value]) finishFlight(id flightKey[Key], current *flight[Value]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.flights, id)
	if current.done != nil {
		close(current.done)
	}
}

func (f *flight[Value]) waitUntilDone(ctx context.Context) error {
	defer schedule.Block(ctx)()
	select {
	case <-f.done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Statistics returns the current size and the counts since New.
func (c *Cache[Key, Value]) Statistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Statistics{c.size.Load(), c.hitCount, c.missCount}
}
