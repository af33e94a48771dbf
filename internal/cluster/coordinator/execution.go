package coordinator

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
)

const (
	// maxFlushWait is how long after its start a query still waits for agents.
	maxFlushWait = 2500 * time.Millisecond
	// maxLoadedFlushWait is maxFlushWait for a query whose ticket awaits the agents. Under clock skew a query reads about
	// that far beyond its window: to the other end of a message, and from there as far as the skew test.
	maxLoadedFlushWait = time.Duration(3*stitch.MaxSkew) + 500*time.Millisecond
	// pollInterval is the period at which a waiting query reads the watermarks.
	pollInterval = 25 * time.Millisecond
	// pausePerAttempt is the least time between two attempts that await agents, as a multiple of the first one's duration.
	pausePerAttempt = 2
	// maxRestarts limits the sessions that a change of the coverage discards, once half of queryTimeout has passed.
	maxRestarts = 2
	// recheckTimeout limits the reads that test whether a hole has closed.
	recheckTimeout = 200 * time.Millisecond
	// maxTraceReach is how far from its window a change of the catalog restarts a query.
	maxTraceReach = int64(3 * time.Minute)
)

var errUnstableCoverage = query.Refusef("the coverage changed during each of at least %d attempts, since collectors are failing or captures are being replaced; repeat the query", maxRestarts+1)

// execution is one query. It is the only place that repeats a query's work, and does so only for a change of
// the coverage or of its ticket. Each attempt reuses the cached tiles that are still valid.
type execution struct {
	*Coordinator
	request      trace.Query
	modelVersion string // as requested
	start        int64  // the time whose model applies
	beganAt      time.Time
	ticket       *ticket
	isForwarded  bool // from a collector that answers the query itself if this one does not

	engine  *query.Engine
	plan    *query.Plan
	pending []api.PendingRange
	// cancelSession ends the work of the latest session on other collectors.
	cancelSession context.CancelFunc
	// selectedEngine is engine, for a caller that has stopped waiting.
	selectedEngine atomic.Pointer[query.Engine]
}

func (c *Coordinator) newExecution(request trace.Query, modelVersion string) (*execution, error) {
	start, err := findStart(request)
	return &execution{Coordinator: c, request: request, modelVersion: modelVersion, start: start,
		beganAt: time.Now(), ticket: c.admission.newTicket(len(c.node.LiveMembers())), cancelSession: func() {}}, err
}

// replaceSession cancels the latest session, and returns one under e.pending.
func (e *execution) replaceSession(ctx context.Context) *query.Session {
	e.cancelSession()
	ctx, e.cancelSession = context.WithCancel(ctx)
	return e.newSession(ctx, e.engine, convertPending(e.engine, e.pending, e.getAwaitLimits()))
}

// attempt is the outcome of one execution of the plan.
type attempt struct {
	session *query.Session
	// The coverage version and the number of the session's holes, at the start.
	version   uint64
	holeCount int

	answer   *trace.Answer
	err      error
	duration time.Duration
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
		if errors.Is(latest.err, errRestart) {
			if hasWatermarkNear(e.pending, e.plan.Window()) {
				e.pending = e.listPending(ctx, pollInterval/2)
			}
			latest = e.runAttempt(ctx, e.replaceSession(ctx))
			continue
		}
		// Tiles from before and after a change of the coverage can disagree in any way, so every other error may be its effect.
		_, isRefusal := errors.AsType[*query.Refusal](latest.err)
		isFinal := isRefusal || errors.Is(latest.err, errNotSmall) || ctx.Err() != nil
		mayRestart := latest.err != nil || e.canRestart(ctx, restartCount)
		switch {
		case isPending:
			next, err := e.waitForArrival(ctx, latest, needed)
			if err != nil {
				return nil, err
			}
			latest = e.runAttempt(ctx, next)
			continue
		case latest.err != nil && isFinal:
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
		// Each import that starts changes the version, and a site has many.
		if deadline, _ := ctx.Deadline(); restartCount >= maxRestarts && time.Until(deadline) < queryTimeout/2 {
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
	start := time.Now()
	started.answer, started.err = e.executePlan(ctx, session)
	started.duration = time.Since(start)
	return started
}

func (e *execution) executePlan(ctx context.Context, session *query.Session) (answer *trace.Answer, err error) {
	if e.presolver.AwaitsDeltas(e.plan.Window(), len(e.engine.Model().Deployment.Hosts)) {
		if err := e.admission.checkUnderived(); err != nil {
			return nil, err
		}
	}
	form := e.ticket.getForm()
	session.SetPriority(form.priority)
	plan := *e.plan
	plan.Query.CauseOnly = plan.Query.CauseOnly || form.isReduced
	timer, phase := e.metrics.startPhaseTimer(), "selection"
	defer func() { timer.finishPhase(phase) }()
	admitCost := func(ctx context.Context, cost query.Cost) error {
		timer.finishPhase(phase)
		defer timer.finishPhase("admission")
		if cost.IsSelected {
			phase = "traces"
		}
		if e.isForwarded && !cost.IsSmall() {
			return errNotSmall
		}
		return e.ticket.admitCost(ctx, cost)
	}
	limits := query.Limits{
		MaxTileCount: e.ticket.maxTileCount, MaxSelectedCount: query.MaxSelected, Admit: admitCost,
		OnDemotion: e.ticket.demoteQuery, DemotesEarly: form.demotesEarly,
	}
	isFresh := hasWatermarkNear(e.pending, plan.Window())
	getFreshness := func() freshness {
		if session.HasClosingGaps() {
			return provisionalAttempt
		} else if isFresh {
			return freshAttempt
		}
		return settledAttempt
	}
	err = e.ticket.runAttempt(ctx, getFreshness, func(ctx context.Context) (err error) {
		answer, err = session.ExecutePlan(ctx, &plan, limits)
		return err
	})
	if err == nil && form.isReduced {
		nameOmissions(answer, session.Engine().Model().Parameters.MaxActivation)
	}
	return answer, err
}

// getAwaitLimits returns what is still worth waiting for.
func (e *execution) getAwaitLimits() awaitLimits {
	flushWait := maxFlushWait
	if e.ticket.getForm().awaitsAgents {
		flushWait = maxLoadedFlushWait
	}
	return awaitLimits{time.Until(e.beganAt.Add(flushWait)), e.plan.Window().End + int64(flushWait), min(time.Duration(stitch.MaxSkew), maxLoadedFlushWait-flushWait)}
}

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
func (e *execution) waitForArrival(ctx context.Context, previous attempt,
	needed *query.PendingError) (*query.Session, error) {
	defer e.metrics.startPhaseTimer().finishPhase("agents")
	e.cancelSession()
	limits := e.getAwaitLimits()
	pause := min(limits.timeout, time.Duration(limits.horizon-needed.End+timeline.TileLength))
	// With closing gaps, each upload would discard that work again, so the next attempt is the last. Otherwise it may well lack the next tile,
	// and on busy cores it would only delay the passes that derive those tiles.
	if !previous.session.HasClosingGaps() {
		pause = min(pause, previous.duration*pausePerAttempt)
	}
	wait.Sleep(ctx, pause)
	for wait.Sleep(ctx, pollInterval) {
		e.pending = e.listPending(ctx, pollInterval/2)
		if session := e.replaceSession(ctx); !session.IsAwaited(needed) {
			return session, nil
		}
	}
	return nil, context.Cause(ctx)
}
