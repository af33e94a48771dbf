package coordinator

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

const (
	// maxFlushWait is how long after its start a query still waits for agents.
	maxFlushWait = 2500 * time.Millisecond
	// pollInterval is the period at which a waiting query reads the watermarks.
	pollInterval = 25 * time.Millisecond
	// priorityCheckInterval is how soon a small query that turns out large leaves its class.
	priorityCheckInterval = 100 * time.Millisecond
	// maxRestarts limits the sessions that a change of the coverage discards.
	maxRestarts = 2
	// recheckTimeout limits the reads that test whether a hole has closed.
	recheckTimeout = 200 * time.Millisecond
	// maxTraceReach is how far from its window a change of the catalog restarts a query.
	maxTraceReach = int64(3 * time.Minute)
)

var errUnstableCoverage = query.Refusef("the coverage changed during each of %d attempts, since collectors are failing or captures are being replaced; repeat the query", maxRestarts+1)

// execution is one query. It is the only place that repeats a query's work, and does so only for a change of
// the coverage. Each attempt reuses the cached tiles that are still valid.
type execution struct {
	*Coordinator
	request      trace.Query
	modelVersion string // as requested
	start        int64  // the time whose model applies
	flushTimeout time.Time
	isForwarded  bool // from a collector that answers the query itself if this one does not

	engine  *query.Engine
	plan    *query.Plan
	pending []api.PendingRange
	// cancelSession ends the work of the latest session on other collectors.
	cancelSession context.CancelFunc
	// selectedEngine is engine, for a caller that has stopped waiting.
	selectedEngine atomic.Pointer[query.Engine]
	// isModerate is query.Cost.IsModerate of the latest known cost.
	isModerate atomic.Bool
}

func (c *Coordinator) newExecution(request trace.Query, modelVersion string) (*execution, error) {
	start, err := findStart(request)
	return &execution{Coordinator: c, request: request, modelVersion: modelVersion, start: start,
		flushTimeout: time.Now().Add(maxFlushWait), cancelSession: func() {}}, err
}

// replaceSession cancels the latest session, and returns one under e.pending.
func (e *execution) replaceSession(ctx context.Context) *query.Session {
	e.cancelSession()
	ctx, e.cancelSession = context.WithCancel(ctx)
	return e.newSession(ctx, e.engine, e.convertPending())
}

// attempt is the outcome of one execution of the plan.
type attempt struct {
	session *query.Session
	// The coverage version and the number of the session's holes, at the start.
	version   uint64
	holeCount int

	answer *trace.Answer
	err    error
}

// selectEngine sets engine and plan by the local catalog.
func (e *execution) selectEngine() error {
	engine, err := e.FindEngine(e.modelVersion, e.start)
	if err != nil || engine == e.engine {
		return err
	}
	plan, err := engine.PlanQuery(e.request)
	if err == nil {
		e.engine, e.plan = engine, plan
		e.selectedEngine.Store(engine)
	}
	return err
}

// getModelVersion returns the version that a refusal states.
func (e *execution) getModelVersion() string {
	if engine := e.selectedEngine.Load(); engine != nil {
		return engine.ModelVersion()
	}
	return e.modelVersion
}

// repeatAttempts returns the outcome of latest, or that of a later attempt if the coverage has changed.
func (e *execution) repeatAttempts(ctx context.Context, latest attempt) (*trace.Answer, error) {
	for restartCount := 0; ; {
		session := latest.session
		needed, isPending := errors.AsType[*query.PendingError](latest.err)
		if abandoned, isAbandoned := errors.AsType[*abandonedError](latest.err); isAbandoned {
			latest = e.runAttempt(ctx, e.waitForWatermarks(ctx, abandoned.restartTime))
			continue
		}
		isDefect := classifyDefect(latest.err) != ""
		mayRestart := isDefect || e.canRestart(ctx, restartCount)
		switch {
		case isPending:
			next, err := e.waitForArrival(ctx, session, needed)
			if err != nil {
				return nil, err
			}
			latest = e.runAttempt(ctx, next)
			continue
		case latest.err != nil && !isDefect:
			return nil, latest.err
		case e.getCoverageVersion() != latest.version,
			mayRestart && e.hasClosedHole(ctx, session):
			e.pending = e.listPending(ctx, 0)
			session = e.replaceSession(ctx)
		case session.CountHoles() != latest.holeCount && (mayRestart || latest.answer.Status != trace.Complete):
			// The answer may use packets of a range that it names as missing. The session now lacks those holes from the
			// start. They only accumulate, so the deadline of ctx is the only limit.
			restartCount = min(restartCount, maxRestarts-1)
		default:
			return latest.answer, latest.err
		}
		if restartCount == maxRestarts {
			return nil, errUnstableCoverage
		}
		restartCount++
		e.metrics.restarts.Inc()
		latest = e.runAttempt(ctx, session)
	}
}

// canRestart reports whether a valid partial answer may be discarded for a better one.
func (e *execution) canRestart(ctx context.Context, restartCount int) bool {
	deadline, _ := ctx.Deadline()
	return restartCount < maxRestarts && time.Until(deadline) > queryTimeout/2
}

func (e *execution) runAttempt(ctx context.Context, session *query.Session) attempt {
	started := attempt{session: session, version: e.getCoverageVersion(), holeCount: session.CountHoles()}
	started.answer, started.err = e.executePlan(ctx, session)
	return started
}

func (e *execution) executePlan(ctx context.Context, session *query.Session) (*trace.Answer, error) {
	ticket := e.admission.newTicket(len(e.node.LiveMembers()))
	defer ticket.release()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go watchPriority(ctx, session, ticket, cancel)
	pending, window := e.pending, e.plan.Window()
	abandonTimer := e.slowdown.startTimer(ctx, func() time.Duration {
		// The only query in progress has no other to share its results with, so waiting would only shorten its time.
		if !e.isModerate.Load() || e.queryCount.Load() <= 1 && e.slowdown.isActive() {
			return 0
		}
		return measureShortfall(pending, window)
	}, cancel)
	defer abandonTimer.Stop()
	timer, phase := e.metrics.startPhaseTimer(), "selection"
	defer func() { timer.finishPhase(phase) }()
	admitCost := func(ctx context.Context, cost query.Cost) error {
		timer.finishPhase(phase)
		defer timer.finishPhase("admission")
		e.isModerate.Store(cost.IsModerate())
		if cost.IsSelected {
			phase = "traces"
		}
		if e.isForwarded && !cost.IsSmall() {
			return errNotSmall
		}
		return ticket.admitCost(ctx, cost)
	}
	answer, err := session.ExecutePlan(ctx, e.plan,
		query.Limits{MaxTileCount: ticket.maxTileCount, MaxSelectedCount: query.MaxSelected, Admit: admitCost})
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return answer, nil
}

// watchPriority demotes admitted once session has lost the priority of a small query, until ctx ends.
func watchPriority(ctx context.Context, session *query.Session, admitted *ticket, refuse context.CancelCauseFunc) {
	for wait.Sleep(ctx, priorityCheckInterval) {
		if session.Priority() == schedule.SmallQuery {
			continue
		}
		if err := admitted.demoteSmall(); err != nil {
			refuse(err)
		}
	}
}

func (e *execution) convertPending() []query.PendingRange {
	return convertPending(e.engine, e.pending, awaitLimits{time.Until(e.flushTimeout), e.getHorizon()})
}

func (e *execution) getHorizon() int64 { return e.plan.Window().End + int64(maxFlushWait) }

func (e *execution) getCoverageVersion() uint64 {
	window := e.plan.Window()
	reach := window.Widen(maxTraceReach)
	reach.End = max(reach.End, window.End) // after an overflow
	return e.node.GetCoverageVersion(reach)
}

func (e *execution) hasClosedHole(ctx context.Context, session *query.Session) bool {
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	return session.HasClosedHole(ctx)
}

// waitForArrival returns a new session once needed has arrived, or is no longer worth waiting for.
func (e *execution) waitForArrival(ctx context.Context, previous *query.Session,
	needed *query.PendingError) (*query.Session, error) {
	defer e.metrics.startPhaseTimer().finishPhase("agents")
	e.cancelSession()
	if previous.HasClosingGaps() {
		// Each upload would discard that work again, so the next attempt is the last.
		wait.Sleep(ctx, min(time.Until(e.flushTimeout), time.Duration(e.getHorizon()-needed.End+timeline.TileLength)))
	}
	for wait.Sleep(ctx, pollInterval) {
		e.pending = e.listPending(ctx, pollInterval/2)
		if session := e.replaceSession(ctx); !session.IsAwaited(needed) {
			return session, nil
		}
	}
	return nil, context.Cause(ctx)
}
