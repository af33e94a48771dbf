package presolve

import (
	"context"
	"errors"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/rpc"
)

const (
	// lookahead is how much of a host's later capture the runs of a tile usually depend on.
	lookahead = int64(1500 * time.Millisecond)
	// maxLiveLag is how far a host's next tile can be behind before it is left to the backfill.
	maxLiveLag = int64(2 * time.Second)
	// tickInterval is below the length of a tile, so that the tiles of different hosts start at different times.
	tickInterval = 50 * time.Millisecond
	// A collector that falls behind stops until its clock reaches a multiple of shedCycle. All collectors then
	// presolve the same part of each cycle: scattered tiles would leave every trace with some to solve.
	shedCycle = 12 * time.Second
)

var errShed = errors.New("presolving is paused after an overload")

func (s *Scheduler) isShedding() bool {
	until := s.shedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// liveRetryDelays covers a late flush, and then the search for a reply that is slow or lost.
var liveRetryDelays = []time.Duration{500 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second}

// followLiveHosts presolves each tile of the owned live hosts once its agent has probably flushed its lookahead.
func (s *Scheduler) followLiveHosts(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	nextTiles := map[string]timeline.Tile{}
	for interval := tickInterval; wait.Sleep(ctx, interval); {
		interval = minPollInterval
		for host, current := range *s.extents.Load() {
			if !current.isLive {
				continue
			}
			readyEnd := current.End + int64(time.Since(current.polledAt)) - lookahead
			next := max(nextTiles[host], timeline.TileAt(max(current.Start, readyEnd-maxLiveLag)))
			for tile := next; tile.Range().End <= readyEnd; tile++ {
				if next = tile + 1; s.cluster.OwnsHost(host, tile.Range().Start) {
					tasks.Go(func() { s.presolveLiveTile(ctx, host, tile) })
				}
			}
			nextTiles[host], interval = next, tickInterval
		}
	}
}

func (s *Scheduler) presolveLiveTile(ctx context.Context, host string, tile timeline.Tile) {
	err := s.presolveTile(rpc.WithBatching(ctx), host, tile, liveRetryDelays)
	if now := time.Now(); errors.Is(err, errOverloaded) {
		s.shedUntil.Store(new(now.Add(shedCycle - now.Sub(now.Truncate(shedCycle)))))
	}
	if err != nil && !errors.Is(err, errExcluded) && !errors.Is(err, errPending) {
		s.skippedCount.Add(1)
	}
}
