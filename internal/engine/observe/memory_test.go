package observe

import (
	"context"
	"sync"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
)

// MemoryStore is a Store over a capture source whose coverage does not change. It keeps every result.
// It is safe for concurrent use.
type MemoryStore struct {
	ctx      context.Context
	observer *Observer
	source   capture.Source
	results  sync.Map // Key to func() (Result, error)
}

// NewMemoryStore returns an empty store that reads source under ctx.
func NewMemoryStore(ctx context.Context, observer *Observer, source capture.Source) *MemoryStore {
	return &MemoryStore{ctx: ctx, observer: observer, source: source}
}

// ReadWindow implements Store.
func (s *MemoryStore) ReadWindow(host deployment.HostIndex, tile timeline.Tile) (capture.Window, error) {
	return s.source.ReadWindow(s.ctx, s.observer.model.Deployment.Hosts[host].Name, tile.Range())
}

// ReadExchanges implements Store.
func (s *MemoryStore) ReadExchanges(requests []ExchangeRequest) ([]*flow.Packets, error) {
	exchanges := make([]*flow.Packets, len(requests))
	for i, request := range requests {
		var err error
		if exchanges[i], err = s.observer.ReadExchange(s, request); err != nil {
			return nil, err
		}
	}
	return exchanges, nil
}

// ReadDelta implements Store.
func (s *MemoryStore) ReadDelta(deployment.HostIndex, timeline.Tile) ([]byte, error) { return nil, nil }

// Memoize implements Store.
func (s *MemoryStore) Memoize(key Key, compute func(Store) (Result, error)) (Result, error) {
	getResult, found := s.results.Load(key)
	if !found {
		getResult, _ = s.results.LoadOrStore(key, sync.OnceValues(func() (Result, error) { return compute(s) }))
	}
	return getResult.(func() (Result, error))()
}

// PeekDelta implements Store.
func (s *MemoryStore) PeekDelta(deployment.HostIndex, timeline.Tile) []byte { return nil }
