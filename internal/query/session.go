package query

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/capture"
	"kilntrace/internal/decode"
	"kilntrace/internal/deployment"
	"kilntrace/internal/observe"
	"kilntrace/internal/timeline"
)

// resultOverhead approximates the bytes that the cache needs for one entry, beyond its value.
const resultOverhead = 512

// resultKey identifies a derived tile.
type resultKey struct {
	engine *Engine
	observe.Key
	solved bool // a solvedTile, rather than a stage of package observe
}

// cachedResult is a derived tile that depends on no transient absence of coverage.
type cachedResult struct {
	value observe.Result
	size  int
	// complete says that value depends on no absent coverage. Otherwise it is valid only in generation.
	complete   bool
	generation uint64
}

func (r cachedResult) Size() int { return r.size }

// SessionOptions configures a Session. The zero value suits capture files.
type SessionOptions struct {
	// CoverageGeneration must change whenever a timeline.NotCaptured range may have gained data.
	CoverageGeneration uint64
	// Peers reads the packets of other hosts, for recovery. If it is nil, the Session reads them itself.
	Peers Executor
}

// Session is the Executor that runs in this process, for one query. A result that depends on coverage
// which can still arrive stays in the Session, and never enters the shared cache.
type Session struct {
	engine *Engine
	SessionOptions
	transient sync.Map // from resultKey to cachedResult
}

// NewSession returns a Session of e.
func (e *Engine) NewSession(options SessionOptions) *Session {
	session := &Session{engine: e, SessionOptions: options}
	if session.Peers == nil {
		session.Peers = session
	}
	return session
}

// ReadExchange implements Executor.
func (s *Session) ReadExchange(ctx context.Context, request observe.ExchangeRequest) (*decode.Packets, error) {
	return s.engine.observer.ReadExchange(store{s, ctx}, request)
}

// NewStore returns the session's cached tiles, for the functions of package observe.
func (s *Session) NewStore(ctx context.Context) observe.Store { return store{s, ctx} }

// store is a Session bound to a context. It implements observe.Store.
type store struct {
	*Session
	ctx context.Context
}

func (s store) ReadWindow(host deployment.HostIndex, tile timeline.Tile) (capture.Window, error) {
	return s.engine.source.ReadWindow(s.ctx, s.engine.model.Deployment.Hosts[host].Name, tile.Range())
}

func (s store) ReadExchanges(requests []observe.ExchangeRequest) ([]*decode.Packets, error) {
	return mapConcurrently(requests, func(request observe.ExchangeRequest) (*decode.Packets, error) {
		return s.Peers.ReadExchange(s.ctx, request)
	})
}

func (s store) Memoize(key observe.Key, compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	return s.loadResult(resultKey{engine: s.engine, Key: key}, compute)
}

func (s store) loadResult(key resultKey, compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	isValid := func(result cachedResult) bool { return result.complete || result.generation == s.CoverageGeneration }
	result, err := s.engine.resources.cache.Load(s.ctx, key, isValid, func() (cachedResult, bool, error) {
		if result, found := s.transient.Load(key); found {
			return result.(cachedResult), false, nil
		}
		if err := context.Cause(s.ctx); err != nil {
			return cachedResult{}, false, err
		}
		value, err := compute(s)
		if err != nil {
			return cachedResult{}, false, err
		}
		missing := value.ListMissing()
		result := cachedResult{value, value.Size() + resultOverhead, len(missing) == 0, s.CoverageGeneration}
		if slices.ContainsFunc(missing, isTransient) {
			s.transient.Store(key, result)
			return result, false, nil
		}
		return result, true, nil
	})
	return result.value, err
}

// mapConcurrently returns the results of transform for all inputs, or one of its errors.
func mapConcurrently[Input, Output any](inputs []Input, transform func(Input) (Output, error)) ([]Output, error) {
	outputs := make([]Output, len(inputs))
	var group errgroup.Group
	for index, current := range inputs {
		group.Go(func() (err error) {
			outputs[index], err = transform(current)
			return err
		})
	}
	return outputs, group.Wait()
}
