package query

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"unsafe"

	"kilntrace/internal/base/cache"
	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
)

// resultOverhead approximates the bytes that the cache needs for one entry, beyond its value and its spans.
const resultOverhead = 512

type resultKind int32

const (
	stageResult       resultKind = iota // a stage of package observe
	solutionResult                      // a *solvedTile
	exchangeResult                      // a *decode.Packets from another collector
	tileRecordResult                    // a *record of one tile
	slotRecordResult                    // a *record of a whole slot
	backlogResult                       // a *matchedBacklog
	undescribedResult                   // a mismatch.Packets
	timingTestResult                    // a *timingResult
)

// resultKey identifies a derived result. It has no padding, so a map hashes it in one step.
type resultKey struct {
	engineID uint64 // not a pointer, which would keep an unused engine in memory
	tile     timeline.Tile
	host     deployment.HostIndex
	kind     resultKind
	// variant is the observe.Stage of a stage, the Column of a record, or the peer of an exchange. It is 1
	// for a solution that does not come from stored decisions.
	variant int32
	part    int32 // of an observe.Key
}

// getStageKey is the inverse of the conversion in tileLoader.Memoize.
func (k resultKey) getStageKey() observe.Key {
	return observe.Key{Tile: k.tile, Host: k.host, Stage: observe.Stage(k.variant), Part: k.part}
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
	// isUnversioned says that the History changed during the computation, so that the version may not be that of the
	// packets that were read. Such a result is neither cached nor stored.
	isUnversioned bool
	isRestored    bool // from a record
}

func (r *result) Size() int { return r.size }

// tileLoader is a Session bound to one task, and to the computation in progress. It implements observe.Store.
type tileLoader struct {
	*Session
	ctx      context.Context
	recorder *inputRecorder    // nil outside the computation of a result
	window   *prefetchedWindow // may be nil
}

func (s *Session) newLoader(ctx context.Context) tileLoader { return tileLoader{Session: s, ctx: ctx} }

// withContext returns l for a task that helps with its computation.
func (l tileLoader) withContext(ctx context.Context) tileLoader {
	l.ctx = ctx
	return l
}

func (l tileLoader) ReadWindow(host deployment.HostIndex, tile timeline.Tile) (capture.Window, error) {
	l.recorder.addSpans(tileSpan{host, tile, tile})
	if l.isPrefetched(hostTile{host, tile}) {
		return l.window.Window, nil
	}
	window, err := l.view.readWindow(l.ctx, host, tile)
	return window, l.recorder.recordError(err)
}

func (l tileLoader) Memoize(key observe.Key,
	compute func(observe.Store) (observe.Result, error)) (observe.Result, error) {
	stageKey := resultKey{engineID: l.engine.id, tile: key.Tile, host: key.Host, kind: stageResult, variant: int32(key.Stage), part: key.Part}
	value, err := l.loadResult(stageKey, func(inner tileLoader) (sized, error) {
		if key.IsObservation() {
			inner.window = inner.prefetchTile(key.Host, key.Tile)
		}
		return compute(inner)
	})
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

// findValid returns the cached result of key if the session may use it, and otherwise nil.
func (l tileLoader) findValid(key resultKey) *result {
	if pinned := l.findPinned(key); pinned != nil {
		return pinned
	}
	if cached, found := l.engine.resources.selectCache(key).Get(key); found && l.isValid(cached) {
		return cached
	}
	return nil
}

func (l tileLoader) findPinned(key resultKey) *result {
	if l.hasPinned.Load() {
		if pinned, found := l.pinned.Load(key); found && l.isValid(pinned.(*result)) {
			return pinned.(*result)
		}
	}
	return nil
}

// loadValid returns the result of findValid, or else that of compute.
func (l tileLoader) loadValid(key resultKey, compute func(tileLoader) (sized, error)) (*result, error) {
	if pinned := l.findPinned(key); pinned != nil {
		return pinned, nil
	}
	loader := cache.Loader[*result]{IsValid: l.isValid, Compute: func() (*result, bool, error) {
		computed, err := l.computeResult(compute)
		if err == nil && computed.isRestored && key.kind != tileRecordResult && l.isExecuting.Load() {
			l.restored.addEntries(restoredEntry{key, int64(computed.size)})
		} else if err == nil {
			l.listReleasable(key, computed.size)
		}
		return computed, err == nil && !computed.isUnversioned, err
	}}
	if l.view.pending != nil {
		loader.CanReplace = l.canReplace
	}
	loader.Group = l.getFlightGroup()
	loaded, err := l.engine.resources.selectCache(key).Load(l.ctx, key, loader)
	if err == nil && !loaded.isUnversioned && slices.ContainsFunc(loaded.gaps, l.view.isClosing) {
		l.pinned.Store(key, loaded)
		l.hasPinned.Store(true)
	}
	return loaded, err
}

// getFlightGroup returns a number that is equal for the sessions that may wait for each other's computations. The work for another
// collector must not wait for one that may be waiting for that collector. A query must not wait for background work, nor a
// pass for the backfill, which gets no core under overload.
func (s *Session) getFlightGroup() (group uint8) {
	if s.Priority() == schedule.Backlog {
		group = 2
	} else if s.Priority().IsQuery() && s.delegates {
		group = 4
	}
	if s.delegates {
		group++
	}
	return group
}

// canReplace keeps a result without gaps in the cache if computed lacks only what is about to arrive. The session pins
// computed, and every later one can use cached.
func (l tileLoader) canReplace(cached, computed *result) bool {
	return len(cached.gaps) > 0 || !slices.ContainsFunc(computed.gaps, l.view.isClosing)
}

// loadResult returns the value of loadValid, and makes it an input of the computation in progress.
func (l tileLoader) loadResult(key resultKey, compute func(tileLoader) (sized, error)) (sized, error) {
	loaded, err := l.loadValid(key, compute)
	if err != nil {
		return nil, l.recorder.recordError(err)
	}
	l.recorder.addSpans(loaded.spans...)
	return loaded.value, nil
}

// computeResult returns the value of compute with its inputs.
func (l tileLoader) computeResult(compute func(tileLoader) (sized, error)) (*result, error) {
	for {
		if err := context.Cause(l.ctx); err != nil {
			return nil, err
		}
		l.chargeWork(1)
		l.engine.Scheduler().Yield()
		generation, holeCount := l.engine.getGeneration(), l.CountHoles()
		l.recorder = &inputRecorder{}
		value, err := l.callGuarded(compute)
		spans := l.recorder.spans
		from := inputs{spans, l.view.listGaps(spans), l.engine.computeVersion(spans)}
		// Inputs that were loaded before a hole was found can have been derived from its packets, and so disagree with
		// later ones. They are invalid now.
		if l.view.hasLaterHole(spans, holeCount) {
			continue
		}
		isUnversioned := l.engine.getGeneration() != generation
		if err = cmp.Or(err, l.recorder.err); err != nil && isUnversioned {
			continue // the inputs from before and after an expiry or a replacement can disagree too
		} else if err != nil {
			return nil, err
		}
		computed := newResult(value, from, generation)
		computed.isUnversioned, computed.isRestored = isUnversioned, l.recorder.hasRecord.Load()
		return computed, nil
	}
}

func (l tileLoader) callGuarded(compute func(tileLoader) (sized, error)) (_ sized, err error) {
	defer panics.Recover(&err)
	return compute(l)
}

func newResult(value sized, from inputs, generation uint64) *result {
	created := &result{value: value,
		size: value.Size() + resultOverhead + cap(from.spans)*int(unsafe.Sizeof(tileSpan{})), inputs: from}
	created.generation.Store(generation)
	return created
}
