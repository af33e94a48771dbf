package query

import (
	"slices"
	"sync"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/observe"
)

// prefetchKey includes the result of Session.getFlightGroup.
type prefetchKey struct {
	observe.ExchangeRequest
	group uint8
}

// prefetchTable holds the exchanges that are being prefetched. The repairs of adjacent tiles run at the same time, and
// request the same ones. The zero value is empty.
type prefetchTable struct {
	mutex sync.Mutex
	done  map[prefetchKey]chan struct{}
}

// claimRequests returns those of requests that no other call is fetching, and the channels that the other calls close.
// The caller must call release after it has fetched claimed.
func (t *prefetchTable) claimRequests(requests []observe.ExchangeRequest,
	group uint8) (claimed []observe.ExchangeRequest, others []chan struct{}, release func()) {
	done := make(chan struct{})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.done == nil {
		t.done = map[prefetchKey]chan struct{}{}
	}
	for _, request := range requests {
		key := prefetchKey{request, group}
		if other := t.done[key]; other == nil {
			t.done[key], claimed = done, append(claimed, request)
		} else if !slices.Contains(others, other) {
			others = append(others, other)
		}
	}
	return claimed, others, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, request := range claimed {
			delete(t.done, prefetchKey{request, group})
		}
		close(done)
	}
}

// PrefetchExchanges implements observe.Prefetcher.
func (l tileLoader) PrefetchExchanges(requests []observe.ExchangeRequest) {
	if l.remote == nil {
		return
	}
	others := l.fetchUnclaimed(requests)
	defer schedule.Block(l.ctx)()
	for _, done := range others {
		select {
		case <-done:
		case <-l.ctx.Done():
		}
	}
}

// fetchUnclaimed caches the exchanges that claimRequests gives to this call, and returns its others.
func (l tileLoader) fetchUnclaimed(requests []observe.ExchangeRequest) (others []chan struct{}) {
	claimed, others, release := l.engine.prefetches.claimRequests(requests, l.getFlightGroup())
	defer release()
	l.recorder = nil // they are no inputs of the computation in progress
	l.fetchExchanges(claimed, make([]*flow.Packets, len(claimed)))
	return others
}

// PrefetchSummary implements observe.Summarizer. A query derives no later tile that would use the summary.
func (l tileLoader) PrefetchSummary(inputs []observe.Key, compute func(observe.Store)) {
	if !l.Priority().IsQuery() && !slices.ContainsFunc(inputs, func(key observe.Key) bool { return !l.engine.isStageCached(key) }) {
		l.recorder = nil // they are no inputs of the computation in progress
		compute(l)
	}
}
