// Package presolve fills the run cache of a collector before any query asks. It follows the live captures of
// the hosts that the collector owns, and with spare cores solves their recent past. Queries never depend on
// it: they compute whatever it has skipped. journal/presolve.md has the measurements.
package presolve

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model"
)

// Mode says which tiles are presolved.
type Mode string

// The modes.
const (
	None     Mode = "none"
	Failures Mode = "failures" // the live tiles that hold a failure message
	All      Mode = "all"
)

const (
	// The extents of the hosts are polled often while an import changes them, and otherwise rarely.
	minPollInterval = 500 * time.Millisecond
	maxPollInterval = 4 * time.Second
	// maxLiveOffset is how far from this collector's clock the extent of a live host can end.
	maxLiveOffset = 4 * time.Second
)

// Cluster is what a Scheduler needs from its collector.
type Cluster interface {
	GetExtents(ctx context.Context) map[string]timeline.Range
	CoverageGeneration() uint64
	Retention() time.Duration
	FindModel(version string, at int64) (*model.Model, error)
	Logger() *slog.Logger
	// OwnsHost reports whether queries send their work on host at the given time to this collector.
	OwnsHost(host string, at int64) bool
	FindEngine(modelVersion string, at int64) (*query.Engine, error)
	// NewPeers returns an Executor that never waits for a flush, and its coverage generation.
	NewPeers(ctx context.Context, engine *query.Engine) (query.Executor, uint64)
}

// extent is the range of a host that the cluster has acknowledged.
type extent struct {
	timeline.Range
	polledAt time.Time
	// isLive says that the end follows the clock.
	isLive bool
}

// Scheduler decides which tiles to presolve, and when.
type Scheduler struct {
	cluster   Cluster
	mode      Mode
	resources *query.Resources
	limiter   *limiter
	peers     peerCache
	extents   atomic.Pointer[map[string]extent]
	shedUntil atomic.Pointer[time.Time]

	// storedCount counts the tiles that were added to the run cache, and skippedCount the live ones that were not.
	storedCount, skippedCount atomic.Uint64
}

// NewScheduler returns a Scheduler that fills resources.Runs.
func NewScheduler(cluster Cluster, resources *query.Resources, mode Mode) *Scheduler {
	s := &Scheduler{cluster: cluster, mode: mode, resources: resources, limiter: newLimiter()}
	s.extents.Store(&map[string]extent{})
	return s
}

// Run presolves tiles until ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	s.peers.ctx, s.peers.cluster = ctx, s.cluster
	var loops sync.WaitGroup
	loops.Go(func() { s.pollExtents(ctx) })
	loops.Go(func() { s.followLiveHosts(ctx) })
	if s.mode == All {
		loops.Go(func() { s.runBackfill(ctx) })
	}
	loops.Wait()
}

func (s *Scheduler) pollExtents(ctx context.Context) {
	var (
		previous           map[string]timeline.Range
		generation         uint64
		polledAt, nextPoll time.Time
		previousErr        error
	)
	for wait.Sleep(ctx, minPollInterval) {
		diskErr := s.resources.Runs.Maintain(s.cluster.Retention())
		if diskErr != nil && previousErr == nil {
			s.cluster.Logger().Warn("presolving is suspended", "error", diskErr)
			s.extents.Store(&map[string]extent{})
		}
		current := s.cluster.CoverageGeneration()
		if previousErr = diskErr; diskErr != nil || current == generation && time.Now().Before(nextPoll) {
			continue
		}
		ranges, now := s.cluster.GetExtents(ctx), time.Now()
		extents, isImporting := make(map[string]extent, len(ranges)), current != generation
		for host, span := range ranges {
			isLive := now.Sub(time.Unix(0, span.End)).Abs() < maxLiveOffset
			extents[host] = extent{Range: span, polledAt: now, isLive: isLive}
			// A live agent with a wrong clock also moves its extent, but only in real time.
			isImporting = isImporting || !isLive && time.Duration(span.End-previous[host].End)/2 > now.Sub(polledAt)
		}
		if isImporting { // ingest comes first, and a tile depends on the captures of other hosts
			maps.DeleteFunc(extents, func(_ string, e extent) bool { return !e.isLive })
		} else {
			nextPoll = now.Add(maxPollInterval)
		}
		previous, generation, polledAt = ranges, current, now
		s.extents.Store(&extents)
	}
}
