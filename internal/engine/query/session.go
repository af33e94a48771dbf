package query

import (
	"context"
	"sync"
	"sync/atomic"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// SessionOptions configures a Session. The zero value suits capture files.
type SessionOptions struct {
	// Pending lists the ranges that the Session treats as not flushed, even if they arrive. It is not modified.
	Pending []PendingRange
	// Remote, unless nil, gets the exchanges, and with Delegates, the other kinds of task too.
	Remote    Remote
	Delegates bool
}

// Session reads derived tiles under one fixed view of the coverage. It is safe for concurrent use. Its exported
// methods run as tasks of the engine's scheduler, or as a part of the caller's task.
type Session struct {
	engine     *Engine
	view       *view
	remote     Remote
	delegates  bool
	priority   atomic.Uint32
	workBudget atomic.Int64           // of the query in progress; see chargeWork
	onDemotion atomic.Pointer[func()] // Limits.OnDemotion, until it is called
	// isExecuting says that a query is in progress, and restored lists the tiles that it has restored from records.
	isExecuting atomic.Bool
	restored    restoredQueue

	// pinned holds the results whose gaps are about to close. A Session with a later view replaces them in the cache.
	pinned    sync.Map // from resultKey to *result
	hasPinned atomic.Bool
}

// NewSession returns a Session of e with the priority schedule.SmallQuery.
func (e *Engine) NewSession(options SessionOptions) *Session {
	s := &Session{engine: e, view: newView(e.model.Deployment, e.source, options.Pending),
		remote: options.Remote, delegates: options.Delegates}
	s.SetPriority(schedule.SmallQuery)
	return s
}

// Engine returns the engine of s.
func (s *Session) Engine() *Engine { return s.engine }

// SetPriority sets the priority of the tasks that s starts from now on.
func (s *Session) SetPriority(priority schedule.Priority) { s.priority.Store(uint32(priority)) }

// Priority returns the priority of the session's tasks.
func (s *Session) Priority() schedule.Priority { return schedule.Priority(s.priority.Load()) }

// countForQuery increments counter, unless s works in the background.
func (s *Session) countForQuery(counter *atomic.Uint64) {
	if s.Priority().IsQuery() {
		counter.Add(1)
	}
}

// runTask calls work as a task of the session, and returns its panic as an error.
func (s *Session) runTask(ctx context.Context, work func(ctx context.Context) error) (err error) {
	defer panics.Recover(&err)
	return s.engine.Scheduler().Run(ctx, s.Priority(), work)
}

// runTasks calls work with each index below count, each in a task, and at most maxConcurrency of them at once.
func (s *Session) runTasks(ctx context.Context, count, maxConcurrency int,
	work func(ctx context.Context, index int) error) error {
	return schedule.RunAll(ctx, count, maxConcurrency, func(ctx context.Context, index int) error {
		return s.runTask(ctx, func(ctx context.Context) error { return work(ctx, index) })
	})
}

// IsAwaited reports whether a computation that ended with needed in another Session would end with it in s too.
func (s *Session) IsAwaited(needed *PendingError) bool {
	return s.view.checkArrival(needed.Host, timeline.Range{Start: needed.End - 1, End: needed.End}) != nil
}

// HasClosingGaps reports whether s has computed results that the next uploads of a running agent will outdate.
func (s *Session) HasClosingGaps() bool { return s.hasPinned.Load() }

// CountHoles returns the number of tiles in which the session's reads have found a transient gap that is not pending.
// Work that ran while the number grew has seen two states of the coverage.
func (s *Session) CountHoles() int { return int(s.view.holeCount.Load()) }

// HasClosedHole reports whether the source now serves the first hole of one of the hosts that have any.
func (s *Session) HasClosedHole(ctx context.Context) bool { return s.view.hasClosedHole(ctx) }

// ReadObservation returns the events of host in tile.
func (s *Session) ReadObservation(ctx context.Context, host deployment.HostIndex,
	tile timeline.Tile) (observation *wire.Observation, err error) {
	err = s.runTask(ctx, func(ctx context.Context) (err error) {
		observation, err = s.newReader(ctx, host).loadObservation(tile)
		return err
	})
	return observation, err
}

// ReadFlowSummary is observe.Observer.ReadFlowSummary.
func (s *Session) ReadFlowSummary(ctx context.Context, host deployment.HostIndex, tile timeline.Tile) (summary flow.Summary, err error) {
	err = s.runTask(ctx, func(ctx context.Context) (err error) {
		summary, err = s.engine.observer.ReadFlowSummary(s.newLoader(ctx), host, tile)
		return err
	})
	return summary, err
}

// FindReply is ledger.Ledger.FindReply for a call of host.
func (s *Session) FindReply(ctx context.Context, host deployment.HostIndex, call *wire.Event) (lookup ledger.Lookup, err error) {
	err = s.runTask(ctx, func(ctx context.Context) (err error) {
		lookup, err = s.newReader(ctx, host).getLedger().FindReply(call)
		return err
	})
	return lookup, err
}

// ListIrregularCalls is infer.Solution.ListIrregularCalls for a tile of host. missing is the absent coverage on which that depends.
func (s *Session) ListIrregularCalls(ctx context.Context, host deployment.HostIndex,
	tile timeline.Tile) (calls []wire.Ref, missing []timeline.Missing, err error) {
	err = s.runTask(ctx, func(ctx context.Context) (err error) {
		calls, missing, err = s.newReader(ctx, host).listIrregularCalls(tile)
		return err
	})
	return calls, missing, err
}

// NewStore returns the session's cached tiles, for the functions of package observe. It starts no task.
func (s *Session) NewStore(ctx context.Context) observe.Store { return s.newLoader(ctx) }
