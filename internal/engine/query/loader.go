package query

import (
	"context"
	"slices"
	"sync/atomic"
	"unsafe"

	"kilntrace/internal/base/cache"
	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
)

// resultOverhead approximates the bytes that the cache needs for one entry, beyond its value and its spans.
const resultOverhead = 512

type resultKind uint8

const (
	stageResult    resultKind = iota // a stage of package observe
	solutionResult                   // a *solvedTile
	exchangeResult                   // a *decode.Packets
)

// resultKey identifies a derived result.
type resultKey struct {
	engine *Engine
	observe.Key
	kind resultKind
	peer deployment.HostIndex // of an exchangeResult
}

// sized is a value that knows its approximate memory use in bytes.
type sized interface{ Size() int }

// result is an immutable derived value.
type result struct {
	value sized
	size  int
	inputs
	// generation is the latest generation of the History in which the version of inputs is known to hold.
	generation atomic.Uint64
}

func (r *result) Size() int { return r.size }

// tileLoader is a Session bound to one task, and to the computation in progress. It implements observe.Store.
type tileLoader struct {
	*Session
	ctx      context.Context
	recorder *inputRecorder // nil outside the computation of a result
}

func (s *Session) newLoader(ctx context.Context) tileLoader { return tileLoader{Session: s, ctx: ctx} }

// withContext returns l for a task that helps with its computation.
func (l tileLoader) withContext(ctx context.Context) tileLoader {
	l.ctx = ctx
	return l
}

func (l tileLoader) ReadWindow(host deployment.HostIndex, tile timeline.Tile) (capture.Window, error) {
	l.recorder.addSpans(tileSpan{host, tile, tile})
	return l.view.readWindow(l.ctx, host, tile)
}

// ReadDelta implements observe.Store.
func (l tileLoader) ReadDelta(deployment.HostIndex, timeline.Tile) ([]byte, error) { return nil, nil }

func (l tileLoader) Memoize(key observe.Key, compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	value, err := l.loadResult(resultKey{engine: l.engine, Key: key}, func(inner tileLoader) (sized, error) { return compute(inner) })
	if err != nil {
		return nil, err
	}
	return value.(observe.Result), nil
}

// isValid reports whether the session may use candidate.
func (l tileLoader) isValid(candidate *result) bool {
	if generation := l.engine.getGeneration(); candidate.generation.Load() != generation {
		if l.engine.computeVersion(candidate.spans) != candidate.version {
			return false
		}
		candidate.generation.Store(generation)
	}
	return l.view.hasGaps(l.ctx, candidate.spans, candidate.gaps)
}

// acceptsInputs reports whether the session may use a result that was stored or sent with the given inputs.
func (l tileLoader) acceptsInputs(decoded *inputs) bool {
	return decoded.isWellFormed(len(l.engine.hostNames)) && l.engine.computeVersion(decoded.spans) == decoded.version &&
		l.view.hasGaps(l.ctx, decoded.spans, decoded.gaps)
}

// findResult returns the value of key, if it needs no computation.
func (l tileLoader) findResult(key resultKey) (sized, bool) {
	found := l.findPinned(key)
	if found == nil {
		cached, isCached := l.engine.resources.selectCache(key).Get(key)
		if !isCached || !l.isValid(cached) {
			return nil, false
		}
		found = cached
	}
	return l.useResult(key, found), true
}

func (l tileLoader) findPinned(key resultKey) *result {
	if l.hasPinned.Load() {
		if pinned, found := l.pinned.Load(key); found && l.isValid(pinned.(*result)) {
			return pinned.(*result)
		}
	}
	return nil
}

// loadResult returns the result of findResult, or else that of compute.
func (l tileLoader) loadResult(key resultKey, compute func(tileLoader) (sized, error)) (sized, error) {
	if pinned := l.findPinned(key); pinned != nil {
		return l.useResult(key, pinned), nil
	}
	loaded, err := l.engine.resources.selectCache(key).Load(l.ctx, key, cache.Loader[*result]{
		IsValid: l.isValid,
		Compute: func() (*result, bool, error) { return l.computeResult(compute) },
	})
	if err != nil {
		return nil, err
	}
	return l.useResult(key, loaded), nil
}

// useResult makes used an input of the computation in progress, and returns its value.
func (l tileLoader) useResult(key resultKey, used *result) sized {
	if slices.ContainsFunc(used.gaps, func(absent gap) bool { return !l.view.isSilent(absent) }) {
		l.pinned.Store(key, used)
		l.hasPinned.Store(true)
	}
	l.recorder.addSpans(used.spans...)
	return used.value
}

// computeResult returns the value of compute with its inputs. isVersioned is false if the History changed meanwhile,
// since the version may then not be that of the packets that were read.
func (l tileLoader) computeResult(compute func(tileLoader) (sized, error)) (_ *result, isVersioned bool, err error) {
	defer panics.Recover(&err)
	if err := context.Cause(l.ctx); err != nil {
		return nil, false, err
	}
	generation := l.engine.getGeneration()
	l.recorder = &inputRecorder{}
	value, err := compute(l)
	if err != nil {
		return nil, false, err
	}
	computed := l.newResult(value, l.recorder.spans, generation)
	return computed, l.engine.getGeneration() == generation, nil
}

func (l tileLoader) newResult(value sized, spans []tileSpan, generation uint64) *result {
	created := &result{
		value:  value,
		size:   value.Size() + resultOverhead + cap(spans)*int(unsafe.Sizeof(tileSpan{})),
		inputs: inputs{spans, l.view.listGaps(spans), l.engine.computeVersion(spans)},
	}
	created.generation.Store(generation)
	return created
}
