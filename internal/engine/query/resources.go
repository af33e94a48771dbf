package query

import (
	"runtime"
	"sync/atomic"
	"weak"

	"kilntrace/internal/base/cache"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/unsent"
	"kilntrace/internal/engine/observe"
)

// Defaults for an Engine over capture files.
const (
	DefaultCacheSize       = 1 << 30
	DefaultMaxSteps        = 2_000_000
	DefaultMaxScannedTiles = 500_000
)

// ChooseCacheSize returns the size of a cache that holds what one instant of hostCount hosts derives from. Under clock skew
// that is several seconds of each.
func ChooseCacheSize(hostCount int) int64 {
	return min(max(DefaultCacheSize, int64(hostCount)*(5<<20)), 3*DefaultCacheSize)
}

// Resources is the memory and processor budget of a process. Engines of several models may share one.
type Resources struct {
	// Scheduler runs all computations. It may be replaced before the first query.
	Scheduler *schedule.Scheduler
	// DecodedTileCount counts the solutions that queries have taken from decisions, and SolvedTileCount the tiles
	// that were solved for queries.
	DecodedTileCount, SolvedTileCount atomic.Uint64
	// CheckedMessageCount counts the captured calls and events of the complete tiles whose decisions were encoded, and
	// UnexplainedMessageCount those of them that no rule explains.
	CheckedMessageCount, UnexplainedMessageCount atomic.Uint64

	// Each has its own cache, since a solution reads ten times its size in stages, and a pass needs the records of its
	// tiles until their slot is stored. Summaries stay much longer than other stages.
	stages, solutions, records, summaries *cache.Cache[resultKey, *result]
	restored                              restoredQueue // of the finished queries
	maxRestoredSize, maxSteps             int64
	stepCount                             atomic.Int64
	unsentAnswers                         unsent.List
	engineCount                           atomic.Uint64
}

// NewResources returns Resources with a cache of cacheSize bytes, under which the queries in progress
// hold at most maxSteps steps together. The stages may take the capacity that the others leave unused: a query under clock skew,
// or a collector that sheds decisions, solves few tiles and reads thousands repeatedly.
func NewResources(cacheSize, maxSteps int64) *Resources {
	resources := &Resources{
		Scheduler: schedule.New(runtime.GOMAXPROCS(0)),
		stages:    cache.New[resultKey, *result](cacheSize * 9 / 16),
		summaries: cache.New[resultKey, *result](cacheSize / 16),
		solutions: cache.New[resultKey, *result](cacheSize * 5 / 16),
		records:   cache.New[resultKey, *result](cacheSize / 16),

		maxRestoredSize: cacheSize / restoredShare, maxSteps: maxSteps,
	}
	resources.stages.BorrowCapacity(resources.solutions, resources.records, resources.summaries)
	return resources
}

func (r *Resources) isWithinStepLimit() bool { return r.stepCount.Load() <= r.maxSteps }

// registerEngine returns the id of engine in the keys of the caches. Its results are removed once it is unreachable: no
// other engine can use them, and they refer to parts of the compiled model that their sizes omit.
func (r *Resources) registerEngine(engine *Engine) uint64 {
	id := r.engineCount.Add(1)
	runtime.AddCleanup(engine, func(pointer weak.Pointer[Resources]) {
		if shared := pointer.Value(); shared != nil {
			isObsolete := func(key resultKey) bool { return key.engineID == id }
			for _, part := range shared.listCaches() {
				part.RemoveFunc(isObsolete)
			}
		}
	}, weak.Make(r))
	return id
}

// ReleaseOldTiles ends a period of one tile, and drops the decoded and solved tiles that were added before the last periodCount.
// Where records make them cheap to restore, marking them in each garbage collection costs more. The record of a single
// tile stays until its slot is stored or its cache is full, so what a query has solved serves later ones and the backfill.
func (r *Resources) ReleaseOldTiles(periodCount int) {
	r.stages.RemoveOld(periodCount)
	r.solutions.RemoveOld(periodCount)
	r.summaries.RemoveOld(max(periodCount, int(observe.SummaryLifetime/timeline.TileLength)))
}

func (r *Resources) listCaches() []*cache.Cache[resultKey, *result] {
	return []*cache.Cache[resultKey, *result]{r.stages, r.solutions, r.records, r.summaries}
}

// CacheStatistics describes the cache of derived tiles.
func (r *Resources) CacheStatistics() (total cache.Statistics) {
	for _, next := range r.listCaches() {
		part := next.Statistics()
		total.Size += part.Size
		total.HitCount += part.HitCount
		total.MissCount += part.MissCount
	}
	return total
}

func (r *Resources) selectCache(key resultKey) *cache.Cache[resultKey, *result] {
	switch key.kind {
	case solutionResult, slotRecordResult:
		return r.solutions
	case tileRecordResult:
		return r.records
	case stageResult:
		if key.getStageKey().IsSummary() {
			return r.summaries
		}
	}
	return r.stages
}

// reservation is the steps that one query holds. It is not safe for concurrent use.
type reservation struct {
	resources *Resources
	stepCount int64
	refusal   error
}

func (r *reservation) addSteps(count int) error {
	if r.refusal != nil {
		return r.refusal
	}
	r.stepCount += int64(count)
	r.resources.stepCount.Add(int64(count))
	if r.stepCount > r.resources.maxSteps || r.stepCount > smallQuerySteps && !r.resources.unsentAnswers.AbortUntil(r.resources.isWithinStepLimit) {
		r.releaseSteps() // at once, so that one refusal frees steps for the other queries
		r.refusal = Refusef("the traces in progress exceed the limit of %d steps, unsent answers included; narrow the window, add a filter or repeat the query later",
			r.resources.maxSteps)
	}
	return r.refusal
}

// smallQuerySteps is the size up to which a query keeps its priority, and is never refused because of other queries'
// steps.
const smallQuerySteps = 5000

func (r *reservation) releaseSteps() {
	if r.stepCount != 0 {
		r.resources.stepCount.Add(-r.stepCount)
		r.stepCount = 0
	}
}
