// Package presolve derives and stores the columns of every tile before a query asks for them. One pass per host and
// column follows each live capture. With spare cores, a queue completes the slots that those have skipped, and a backfill covers the rest of
// the retention period. Queries never depend on any of them: they compute what is absent. journal/derived-records.md has the measurements.
package presolve

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
)

// workLabel tells the kinds of work apart in a CPU profile, whose stacks are too deep to keep their roots.
const workLabel = "work"

// Cluster is what a Presolver needs from its collector.
type Cluster interface {
	capture.Source
	query.History
	query.CoverageLister
	ListPending(ctx context.Context, maxAge time.Duration) ([]api.PendingRange, error)
	FindModelVersion(at int64) string
	FindEngine(modelVersion string, at int64) (*query.Engine, error)
	// NewPresolveSession returns a Session that waits for the running agents that are at most timeout behind its reads.
	// If asksOwners is set, it takes the records of other collectors' hosts from those.
	NewPresolveSession(engine *query.Engine, pending []api.PendingRange, timeout time.Duration, asksOwners bool) *query.Session
	// OwnsLiveHost reports whether this collector follows the capture of host. since is the time on the host's clock at which its latest
	// change of owner applies, or 0.
	OwnsLiveHost(host string) (isOwner bool, since int64)
	// OwnsSlot reports whether this collector backfills a slot of host.
	OwnsSlot(host string, slot timeline.Slot) bool
	// ListRecords returns the spans of the records on this collector's disk that overlap span.
	ListRecords(host string, span timeline.Range, variant uint64) []timeline.Range
	// CopyRecord takes a record that this collector lacks from another holder, and reports whether either has it.
	CopyRecord(ctx context.Context, host string, slot timeline.Slot, variant uint64) bool
	// HoldsSegments reports whether this collector's disk has any segment of host that overlaps span.
	HoldsSegments(host string, span timeline.Range) bool
	Scheduler() *schedule.Scheduler
	Logger() *slog.Logger
}

// SlotHandler is called after the decisions of a slot have been stored, while its observations are still in memory.
// session waits for no agent, and has the priority of the caller.
type SlotHandler func(ctx context.Context, session *query.Session, host deployment.HostIndex, slot timeline.Slot)

// Presolver decides which tiles to derive, and when.
type Presolver struct {
	// SkipHandlers replace Handlers for a live slot that has its deltas, but got no core for its decisions or for Handlers, and for all
	// while many are skipped. They take cores from the hot hosts, and must not solve. Neither list may change once Run has been called.
	Handlers, SkipHandlers []SlotHandler

	cluster Cluster
	latest  atomic.Pointer[snapshot]

	storedCounts [query.ColumnCount]atomic.Uint64 // of tiles
	skippedCount atomic.Uint64                    // of the live tiles that a pass has left to the backfill
	failureCount atomic.Uint64                    // of the slots that a defect has ended
	backlogCount atomic.Int64                     // of the changed blocks that the backfill has yet to visit
	lags         [query.ColumnCount]atomic.Int64  // of the slowest pass behind its watermark; 0 without a pass
	deltaLag     atomic.Int64                     // see lateDeltaDivisor
	shedAt       atomic.Int64                     // when IsShedding last held, or else essentialSkippedAt
	// essentialSkippedAt is when an essential pass last skipped on saturated cores.
	essentialSkippedAt atomic.Int64
	isBehind           atomic.Bool // many essential passes are overdue
	// The weights of the attempts at a tile that have derived it, and that have awaited an agent, since the latest poll.
	derivedWeight, awaitedWeight atomic.Int64
	heldEnd                      atomic.Int64 // the time up to which late agents let the passes run, or math.MaxInt64
	passedEnd                    atomic.Int64 // the time that most passes of deltas have left
	costs                        costTable
	demandedSlots                demandedSlots
	demand                       demandTable
	hotSlots, coldSlots          slotQueue
	skipRate                     skipRate
	pace, demandedPace           pace
}

// New returns a Presolver for cluster.
func New(cluster Cluster) *Presolver {
	p := &Presolver{cluster: cluster, hotSlots: slotQueue{added: make(chan struct{}, 1)}, coldSlots: slotQueue{added: make(chan struct{}, 1)}}
	p.heldEnd.Store(math.MaxInt64)
	p.passedEnd.Store(math.MaxInt64)
	return p
}

// Run derives tiles until ctx ends.
func (p *Presolver) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { p.followLiveHosts(ctx) })
	loops.Go(func() { p.followFailureIndexes(ctx) })
	loops.Go(func() { pprof.Do(ctx, pprof.Labels(workLabel, "backfill"), p.runBackfill) })
	loops.Go(func() { pprof.Do(ctx, pprof.Labels(workLabel, "demanded"), p.completeDemandedDeltas) })
	for range p.cluster.Scheduler().CoreCount() {
		loops.Go(func() { p.completeSlots(ctx, &p.hotSlots, schedule.HotDecisions) })
		loops.Go(func() { p.completeSlots(ctx, &p.coldSlots, schedule.Backlog) })
	}
	loops.Wait()
}

// GetTileLifetime returns how long a computed tile must stay in memory for the passes to compute nothing twice. It
// returns 0 if no pass is running.
func (p *Presolver) GetTileLifetime() time.Duration {
	lag := max(p.lags[query.Deltas].Load(), p.lags[query.Decisions].Load())
	if lag == 0 {
		return 0
	}
	// The handlers of its slot are the last readers of a tile.
	return time.Duration(min(max(lag, usualLag), maxLag+timeline.SlotLength) + handlerReach)
}

// findSlot reports whether this collector has a valid record of slot, or has taken one from another holder.
func (p *Presolver) findSlot(ctx context.Context, session *query.Session, host deployment.HostIndex, slot timeline.Slot, column query.Column) (bool, error) {
	engine := session.Engine()
	found, err := session.HasSlot(ctx, host, slot, column)
	if found || err != nil || !p.cluster.CopyRecord(ctx, engine.Model().Deployment.Hosts[host].Name, slot, engine.GetVariant(column)) {
		return found, err
	}
	return session.HasSlot(ctx, host, slot, column)
}

func (p *Presolver) storeSlot(ctx context.Context, session *query.Session, host deployment.HostIndex,
	slot timeline.Slot, column query.Column) error {
	err := session.StoreSlot(ctx, host, slot, column)
	if err == nil {
		p.storedCounts[column].Add(uint64(timeline.SlotLength / timeline.TileLength))
	}
	return err
}

// findHost returns the engine that applies to slot and the index of name in its model, or nil if there is none.
func (p *Presolver) findHost(name string, slot timeline.Slot) (*query.Engine, deployment.HostIndex) {
	if engine, err := p.cluster.FindEngine("", slot.Range().Start); err == nil {
		if host, isKnown := engine.Model().Deployment.FindHost(name); isKnown {
			return engine, host
		}
	}
	return nil, 0
}

// reportDefect logs and counts err if it is a panic, and reports whether it is.
func (p *Presolver) reportDefect(host string, tile timeline.Tile, err error) bool {
	_, isPanic := errors.AsType[*panics.Error](err)
	if isPanic {
		p.failureCount.Add(1)
		p.cluster.Logger().Error("cannot presolve a tile", "host", host, "start",
			time.Unix(0, tile.Range().Start).UTC(), "error", err)
	}
	return isPanic
}
