package presolve

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/model"
)

const (
	// backfillLength is how much of the end of each host's extent is backfilled.
	backfillLength = int64(15 * time.Minute)
	// liveMargin is the end of a live host's extent that followLiveHosts may still be working on.
	liveMargin = int64(8 * time.Second)
	// chunkLength is the range of a host that is solved in time order, so that its tiles share their inputs.
	chunkLength = int64(8 * time.Second)
	// maxPassTime is how long a pass runs before the chunks are listed again, with the newest first.
	maxPassTime = 10 * time.Second
	// queryHoldTime is how long after a query has solved a tile the backfill of an import still yields.
	queryHoldTime = 200 * time.Millisecond
	// minRetryDelay is the pause after a chunk's first failure. It quadruples with each further one.
	minRetryDelay = 5 * time.Second
)

// chunk is a range of one host, with everything on which its presolved tiles depend.
type chunk struct {
	host       string
	span       timeline.Range
	model      *model.Model
	generation uint64
}

type chunkState struct {
	chunk
	isDone     bool
	retryAt    time.Time
	retryDelay time.Duration
}

// runBackfill presolves what followLiveHosts has not: imports, skipped tiles, the time before a restart, and
// the share of a collector that has failed.
func (s *Scheduler) runBackfill(ctx context.Context) {
	var states map[chunk]*chunkState
	var listed *map[string]extent
	for wait.Sleep(ctx, minPollInterval/2) {
		if extents := s.extents.Load(); extents != listed {
			states, listed = s.listChunks(*extents, states), extents
			s.runPass(ctx, states)
		}
	}
}

// listChunks returns the chunks that this collector owns, with their state from previous.
func (s *Scheduler) listChunks(extents map[string]extent, previous map[chunk]*chunkState) map[chunk]*chunkState {
	states, generation := make(map[chunk]*chunkState, len(previous)), s.cluster.CoverageGeneration()
	evictedEnd := s.resources.Runs.Statistics().EvictedEnd // earlier tiles would only evict later ones
	for host, current := range extents {
		span := timeline.Range{Start: max(current.Start, roundUp(current.End-backfillLength)), End: current.End}
		if current.isLive {
			span = timeline.Range{Start: max(span.Start, roundUp(evictedEnd)), End: roundUp(span.End - liveMargin - chunkLength)}
		}
		for start := span.Start; start < span.End; start = roundUp(start + 1) {
			if !s.cluster.OwnsHost(host, start) {
				continue
			}
			if applicable, err := s.cluster.FindModel("", start); err == nil {
				next := chunk{host, timeline.Range{Start: start, End: min(roundUp(start+1), span.End)}, applicable, generation}
				states[next] = cmp.Or(previous[next], &chunkState{chunk: next})
			}
		}
	}
	return states
}

func roundUp(time int64) int64 { return (time + chunkLength - 1) / chunkLength * chunkLength }

// runPass presolves the chunks that are due, newest first. It pauses while live tiles are being skipped. While
// queries are solving, an import gets one core. A live host does not yield, since queries would solve its tiles
// for as long as the backfill is behind.
func (s *Scheduler) runPass(ctx context.Context, states map[chunk]*chunkState) {
	var due []*chunkState
	for _, state := range states {
		if !state.isDone && time.Now().After(state.retryAt) {
			due = append(due, state)
		}
	}
	slices.SortFunc(due, func(a, b *chunkState) int { return cmp.Compare(b.span.Start, a.span.Start) })
	var workers errgroup.Group
	workers.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	var exclusive sync.Mutex
	deadline := time.Now().Add(maxPassTime)
	for _, state := range due {
		workers.Go(func() error {
			if time.Now().Before(deadline) {
				state.isDone = s.presolveChunk(ctx, state.chunk, &exclusive)
				state.retryDelay = min(max(minRetryDelay, 4*state.retryDelay), time.Hour)
				state.retryAt = time.Now().Add(state.retryDelay)
			}
			return nil
		})
	}
	_ = workers.Wait() // no worker fails
}

// presolveChunk reports whether no tile of next needs another attempt.
func (s *Scheduler) presolveChunk(ctx context.Context, next chunk, exclusive *sync.Mutex) (isDone bool) {
	isDone = true
	for tile := timeline.TileAt(next.span.Start); tile.Range().Start < next.span.End; tile++ {
		for s.isShedding() && wait.Sleep(ctx, shedCycle) {
		}
		if ctx.Err() != nil || s.cluster.CoverageGeneration() != next.generation || !s.cluster.OwnsHost(next.host, next.span.Start) {
			return false
		}
		mustYield := !(*s.extents.Load())[next.host].isLive && s.resources.HasSolvedWithin(queryHoldTime)
		if mustYield {
			exclusive.Lock()
		}
		err := s.presolveTile(ctx, next.host, tile, nil)
		if mustYield {
			exclusive.Unlock()
		}
		isDone = isDone && (err == nil || errors.Is(err, errExcluded))
	}
	return isDone
}
