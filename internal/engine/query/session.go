package query

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
)

// resultOverhead approximates the bytes that the cache needs for one entry, beyond its value.
const resultOverhead = 512

// resultKey identifies a derived tile.
type resultKey struct {
	engine *Engine
	observe.Key
	solved bool // a solvedTile, rather than a stage of package observe
}

// cachedResult is a derived tile.
type cachedResult struct {
	value  observe.Result
	size   int
	inputs inputTiles
	// complete says that value depends on no absent coverage. Otherwise it is valid only in generation.
	complete bool
	// transient says that some of that coverage can still arrive, so value is valid only in one Snapshot.
	transient  bool
	generation uint64
}

func (r cachedResult) Size() int { return r.size }

// SessionOptions configures a Session. The zero value suits capture files.
type SessionOptions struct {
	// Snapshot is shared by the Sessions that work for one query in this process. The default is a new one.
	Snapshot *Snapshot
	// Peers reads the packets of other hosts, for recovery. If it is nil, the Session reads them itself.
	Peers Executor
	// AvoidsWaiting reports whether another query's computation of tile may wait for coverage for which this
	// query must not. The Session then computes the tile itself. If it is nil, the Session always waits.
	AvoidsWaiting func(tile timeline.Tile) bool
}

// Session is the Executor that runs in this process, for one query.
type Session struct {
	engine *Engine
	SessionOptions
	readiness *readiness // nil, except in a Presolver
}

// NewSession returns a Session of e.
func (e *Engine) NewSession(options SessionOptions) *Session {
	session := &Session{engine: e, SessionOptions: options}
	if session.Peers == nil {
		session.Peers = session
	}
	if session.Snapshot == nil {
		session.Snapshot = NewSnapshot(0)
	}
	return session
}

// ReadExchange implements Executor.
func (s *Session) ReadExchange(ctx context.Context, request observe.ExchangeRequest) (*decode.Packets, error) {
	return s.engine.observer.ReadExchange(s.bindContext(ctx), request)
}

// NewStore returns the session's cached tiles, for the functions of package observe.
func (s *Session) NewStore(ctx context.Context) observe.Store { return s.bindContext(ctx) }

// store is a Session bound to a context. It implements observe.Store.
type store struct {
	*Session
	ctx    context.Context
	inputs *inputRecorder // nil outside the computation of a cached result
}

func (s *Session) bindContext(ctx context.Context) store { return store{Session: s, ctx: ctx} }

func (s store) ReadWindow(host deployment.HostIndex, tile timeline.Tile) (capture.Window, error) {
	if s.readiness != nil && int64(tile) >= s.readiness.firstAbsent.Load() {
		return capture.Window{}, ErrNotReady
	}
	window, err := s.engine.source.ReadWindow(s.ctx, s.engine.model.Deployment.Hosts[host].Name, tile.Range())
	if err == nil && s.readiness != nil && slices.ContainsFunc(window.Missing, isTransient) {
		s.readiness.firstAbsent.Store(int64(tile))
		return capture.Window{}, ErrNotReady
	}
	return window, err
}

func (s store) ReadExchanges(requests []observe.ExchangeRequest) ([]*decode.Packets, error) {
	return mapConcurrently(requests, func(request observe.ExchangeRequest) (*decode.Packets, error) {
		packets, err := s.Peers.ReadExchange(s.ctx, request)
		if err == nil && s.readiness != nil && slices.ContainsFunc(packets.Missing, isTransient) {
			return nil, ErrNotReady
		}
		if err == nil && len(packets.Missing) > 0 && s.inputs != nil {
			s.inputs.incomplete.Store(true) // ListMissing omits a peer's uncaptured range that leaves no hole
		}
		return packets, err
	})
}

// exchangeSharingStore reads each exchange once for a whole query. It serves computations that are not cached.
type exchangeSharingStore struct{ store }

func (s exchangeSharingStore) ReadExchanges(requests []observe.ExchangeRequest) ([]*decode.Packets, error) {
	return mapConcurrently(requests, func(request observe.ExchangeRequest) (*decode.Packets, error) {
		unlock, err := s.Snapshot.lockKey(s.ctx, request)
		if err != nil {
			return nil, err
		}
		defer unlock()
		if packets, found := s.Snapshot.exchanges.Load(request); found {
			return packets.(*decode.Packets), nil
		}
		packets, err := s.store.ReadExchanges([]observe.ExchangeRequest{request})
		if err != nil {
			return nil, err
		}
		s.Snapshot.exchanges.Store(request, packets[0])
		return packets[0], nil
	})
}

func (s store) Memoize(key observe.Key, compute computeFunc) (observe.Result, error) {
	result, err := s.loadResult(resultKey{engine: s.engine, Key: key}, compute)
	if s.inputs != nil {
		s.inputs.addInput(key, result)
	}
	return result.value, err
}

type computeFunc = func(observe.Store) (observe.Result, error)

// findResult returns the version of key that belongs to the session's Snapshot, if it needs no computation.
func (s store) findResult(key resultKey) (cachedResult, bool) {
	if result, found := s.Snapshot.findPinned(key); found {
		return result, true
	}
	result, found := s.engine.resources.selectCache(key).Get(key, s.newValidator(key))
	if found {
		s.Snapshot.recordResult(key, result)
	}
	return result, found
}

func (s store) newValidator(key resultKey) func(cachedResult) bool {
	return func(result cachedResult) bool { return s.Snapshot.acceptsResult(key.Host, result) }
}

// loadResult returns the result of findResult, or else that of compute.
func (s store) loadResult(key resultKey, compute computeFunc) (result cachedResult, err error) {
	if result, found := s.findResult(key); found {
		return result, nil
	}
	unlock, err := s.Snapshot.lockKey(s.ctx, key)
	if err != nil {
		return result, err
	}
	defer unlock()
	if result, found := s.findResult(key); found {
		return result, nil
	}
	computeShared := func() (cachedResult, bool, error) {
		result, err := s.computeResult(compute)
		return result, !result.transient, err
	}
	if shared := s.engine.resources.selectCache(key); s.AvoidsWaiting != nil && s.AvoidsWaiting(key.Tile) {
		result, err = shared.Compute(key, computeShared)
	} else {
		result, err = shared.Load(s.ctx, key, s.newValidator(key), computeShared)
	}
	if err == nil {
		s.Snapshot.recordResult(key, result)
	}
	return result, err
}

func (s store) computeResult(compute computeFunc) (_ cachedResult, err error) {
	defer panics.Recover(&err)
	if err := context.Cause(s.ctx); err != nil {
		return cachedResult{}, err
	}
	s.inputs = &inputRecorder{}
	value, err := compute(s)
	if err != nil {
		return cachedResult{}, err
	}
	missing := value.ListMissing()
	return cachedResult{
		value: value, size: value.Size() + resultOverhead, inputs: s.inputs.tiles,
		complete:  len(missing) == 0 && !s.inputs.incomplete.Load(),
		transient: slices.ContainsFunc(missing, isTransient), generation: s.Snapshot.generation,
	}, nil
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
