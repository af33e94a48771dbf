package query

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
)

// Snapshot gives one query one version of each derived tile, although coverage arrives while it runs.
// It keeps the results that depend on coverage which can still arrive, and rejects the cached results that
// were derived from a later version of them. It is safe for concurrent use.
type Snapshot struct {
	generation uint64
	locks      sync.Map // from a key to a channel that holds a token while the key is being loaded
	prepared   sync.Map // from a resultKey of prepareProbe to the function that loads it once
	exchanges  sync.Map // from observe.ExchangeRequest to its result, for exchangeSharingStore
	// slots holds a token for each tile that the query is scanning or solving. Each pins megabytes of inputs,
	// which are evicted before their use if too many tiles are in progress.
	slots        chan struct{}
	isIncomplete atomic.Bool // a result in use depends on absent coverage

	mutex  sync.RWMutex
	pinned map[resultKey]cachedResult
	// transient and uncaptured hold the stages in use that depend on absent coverage, by its reason.
	transient, uncaptured stageSet
}

// slotsPerCore exceeds 1 because a tile in progress also waits for other collectors.
const slotsPerCore = 2

type stageSet map[deployment.HostIndex]map[observe.Key]bool

// NewSnapshot returns an empty Snapshot. coverageGeneration must change whenever a timeline.NotCaptured
// range may have gained data.
func NewSnapshot(coverageGeneration uint64) *Snapshot {
	return &Snapshot{
		generation: coverageGeneration, slots: make(chan struct{}, slotsPerCore*runtime.GOMAXPROCS(0)),
		pinned: map[resultKey]cachedResult{}, transient: stageSet{}, uncaptured: stageSet{},
	}
}

// lockKey lets one goroutine of the query at a time load key.
func (s *Snapshot) lockKey(ctx context.Context, key any) (unlock func(), err error) {
	entry, _ := s.locks.LoadOrStore(key, make(chan struct{}, 1))
	return acquireToken(ctx, entry.(chan struct{}))
}

func acquireToken(ctx context.Context, tokens chan struct{}) (release func(), err error) {
	select {
	case tokens <- struct{}{}:
		return func() { <-tokens }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (s *Snapshot) findPinned(key resultKey) (cachedResult, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	result, found := s.pinned[key]
	return result, found
}

// acceptsResult reports whether a cached result of host agrees with every stage that the query has used.
func (s *Snapshot) acceptsResult(host deployment.HostIndex, result cachedResult) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if result.generation != s.generation && (!result.complete || result.inputs.containsAny(s.uncaptured[host])) {
		return false
	}
	return !result.inputs.containsAny(s.transient[host])
}

// recordResult notes that the query uses result for key.
func (s *Snapshot) recordResult(key resultKey, result cachedResult) {
	isPinned := result.transient || !s.acceptsResult(key.Host, result)
	if result.complete && !isPinned {
		return
	}
	s.isIncomplete.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isPinned {
		s.pinned[key] = result
	}
	switch {
	case key.solved || result.complete:
	case result.transient:
		s.transient.addKey(key.Key)
	default:
		s.uncaptured.addKey(key.Key)
	}
}

func (s stageSet) addKey(key observe.Key) {
	if s[key.Host] == nil {
		s[key.Host] = map[observe.Key]bool{}
	}
	s[key.Host][key] = true
}

// inputTiles holds, by stage, the first and last tile of one host from which a result was derived.
type inputTiles []tileSpan

type tileSpan struct{ first, last timeline.Tile }

func (t inputTiles) containsAny(keys map[observe.Key]bool) bool {
	for key := range keys {
		if int(key.Stage) < len(t) && t[key.Stage].first <= key.Tile && key.Tile <= t[key.Stage].last {
			return true
		}
	}
	return false
}

// inputRecorder collects the inputTiles of one computation. It is safe for concurrent use.
type inputRecorder struct {
	mutex      sync.Mutex
	tiles      inputTiles
	incomplete atomic.Bool // an input depends on absent coverage
}

// addInput records the stage key.
func (r *inputRecorder) addInput(key observe.Key, result cachedResult) {
	if !result.complete {
		r.incomplete.Store(true)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.widenSpan(int(key.Stage), tileSpan{key.Tile, key.Tile})
	for stage, span := range result.inputs {
		r.widenSpan(stage, span)
	}
}

func (r *inputRecorder) widenSpan(stage int, span tileSpan) {
	for len(r.tiles) <= stage {
		r.tiles = append(r.tiles, tileSpan{math.MaxInt64, math.MinInt64})
	}
	r.tiles[stage] = tileSpan{min(r.tiles[stage].first, span.first), max(r.tiles[stage].last, span.last)}
}
