package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/engine/query"
)

const (
	// A queue that has not been empty for maxBurstTime is an overload rather than a burst. It would only add to the
	// wait of every query, so it takes at most overloadedQueueLength.
	maxBurstTime          = 200 * time.Millisecond
	maxQueueLength        = 64
	overloadedQueueLength = 8
	// For sheddingTime after a refusal, a gate whose queries are fast needs no reserve to stay busy. It then takes at most
	// sheddingQueueLength, and its limit may fall to half of minLimit.
	sheddingTime        = time.Second
	sheddingQueueLength = 2
	// maxQueueTime leaves an admitted query most of queryTimeout, so that overload wastes little work.
	maxQueueTime = 4 * time.Second
	// minSlowLatency is the least mean latency at which the queries at the end of a queue risk maxQueueTime.
	minSlowLatency = time.Second
)

// queryGate limits how many queries run at once. Others wait, or are refused.
//
// The limit halves when a query exceeds targetLatency, since more queries would only evict each other's tiles
// until all reach queryTimeout. It grows while queries are fast and others wait. An idle gate forgets what it
// has measured, so an overload has no effect once it is over.
type queryGate struct {
	minLimit, initialLimit, maxLimit int
	targetLatency                    time.Duration

	mutex                  sync.Mutex
	limit, runningCount    int
	queue                  []chan struct{} // each is closed when its query may start
	queuedSince            time.Time       // when queue was last empty
	refusedAt              time.Time       // when the queue was last too long
	meanLatency            time.Duration   // a moving average; 0 before the first result
	startedAt, decreasedAt time.Time       // of the latest start of a query, and the latest decrease of limit
}

func newQueryGate(minLimit, initialLimit, maxLimit int, targetLatency time.Duration) *queryGate {
	return &queryGate{minLimit: minLimit, initialLimit: initialLimit, maxLimit: maxLimit, targetLatency: targetLatency,
		limit: initialLimit}
}

// admitQuery waits until a query may start, or returns a query.Refusal or the cause of ctx.
func (g *queryGate) admitQuery(ctx context.Context) (release func(), err error) {
	admitted, err := g.enqueueQuery()
	if err != nil {
		return nil, err
	}
	select {
	case <-admitted:
	case <-time.After(maxQueueTime):
		err = query.Refusef("the collector is overloaded: the query waited %s to start; repeat it later", maxQueueTime)
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil && g.dequeueQuery(admitted) {
		return nil, err
	}
	start := time.Now()
	return func() { g.finishQuery(start) }, nil
}

// tryAdmit is admitQuery without a wait. It returns nil if the gate is full.
func (g *queryGate) tryAdmit() (release func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.runningCount >= g.limit {
		return nil
	}
	g.runningCount++
	start := time.Now()
	return func() { g.finishQuery(start) }
}

// hasQueue reports whether any query waits.
func (g *queryGate) hasQueue() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.queue) > 0
}

func (g *queryGate) enqueueQuery() (admitted chan struct{}, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.findRefusal(); err != nil {
		return nil, err
	}
	if len(g.queue) == 0 {
		g.queuedSince = time.Now()
	}
	admitted = make(chan struct{})
	g.queue = append(g.queue, admitted)
	g.startQueries()
	return admitted, nil
}

// checkQueue returns the refusal that admitQuery would return at once, or nil.
func (g *queryGate) checkQueue() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.findRefusal()
}

// findRefusal implements checkQueue. It requires the mutex.
func (g *queryGate) findRefusal() error {
	isOverloaded := len(g.queue) >= overloadedQueueLength && time.Since(g.queuedSince) > maxBurstTime
	if isOverloaded || len(g.queue) >= maxQueueLength || len(g.queue) >= sheddingQueueLength && g.isShedding() ||
		len(g.queue) >= 2*g.initialLimit && g.estimateWait() > maxQueueTime {
		g.refusedAt = time.Now()
		return query.Refusef("the collector is overloaded: %d queries are waiting; repeat the query later",
			len(g.queue))
	}
	return nil
}

// isShedding reports whether the gate is under a flood of fast queries. It requires the mutex.
func (g *queryGate) isShedding() bool {
	return time.Since(g.refusedAt) < sheddingTime && g.meanLatency > 0 && g.meanLatency < minSlowLatency
}

// hasSpareCapacity reports whether fewer than half of the permitted queries are running.
func (g *queryGate) hasSpareCapacity() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return 2*g.runningCount < g.limit
}

// estimateWait returns how long a new query would wait. It requires the mutex.
func (g *queryGate) estimateWait() time.Duration {
	latency := max(g.meanLatency, time.Since(g.startedAt)) // the running queries may be slower than past ones
	return latency * time.Duration(len(g.queue)) / time.Duration(g.limit)
}

// dequeueQuery removes a query from the queue, and reports whether it was still waiting.
func (g *queryGate) dequeueQuery(admitted chan struct{}) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := slices.Index(g.queue, admitted)
	if index >= 0 {
		g.queue = slices.Delete(g.queue, index, index+1)
	}
	return index >= 0
}

// startQueries requires the mutex. While queries are slow, the newest starts first, since one that has
// waited would reach queryTimeout.
func (g *queryGate) startQueries() {
	for ; len(g.queue) > 0 && g.runningCount < g.limit; g.runningCount++ {
		index := 0
		if g.meanLatency > max(g.targetLatency, minSlowLatency) {
			index = len(g.queue) - 1
		}
		close(g.queue[index])
		g.queue = slices.Delete(g.queue, index, index+1)
		g.startedAt = time.Now()
	}
}

func (g *queryGate) finishQuery(start time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	latency := time.Since(start)
	g.meanLatency += (latency - g.meanLatency) / 4
	minLimit := g.minLimit
	if g.isShedding() {
		minLimit = (minLimit + 1) / 2
	}
	switch {
	case latency > g.targetLatency && !start.Before(g.decreasedAt): // earlier queries ran under the previous limit
		g.limit /= 2
		g.decreasedAt = time.Now()
	case latency < g.targetLatency/2 && g.limit < g.initialLimit,
		latency < g.targetLatency/4 && len(g.queue) > 0 && g.limit < g.maxLimit:
		g.limit++
	}
	g.limit = max(g.limit, minLimit)
	g.runningCount--
	g.startQueries()
	if g.runningCount == 0 {
		g.limit, g.meanLatency = g.initialLimit, 0
	}
}
