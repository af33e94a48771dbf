package coordinator

import (
	"context"
	"errors"
	"net/http"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/check"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

const (
	// maxFlushWait is how long after its start a query still waits for agents.
	maxFlushWait = 2500 * time.Millisecond
	// pollInterval is the period at which a waiting query reads the watermarks.
	pollInterval = 25 * time.Millisecond
	// maxRestarts limits the attempts that a change of the coverage discards.
	maxRestarts = 2
	// recheckTimeout limits the reads that test whether a hole has closed.
	recheckTimeout = 200 * time.Millisecond
	// maxTraceReach is how far from its window a change of the catalog restarts a query.
	maxTraceReach = int64(3 * time.Minute)
)

var errUnstableCoverage = query.Refusef("the coverage changed during each of %d attempts, since collectors are failing or captures are being replaced; repeat the query", maxRestarts+1)

// execution is one query. It is the only place that repeats a query's work, and does so only after it has seen the
// coverage change. Each attempt reuses the cached tiles that are still valid.
type execution struct {
	*Coordinator
	engine       *query.Engine
	plan         *query.Plan
	pending      []api.PendingRange
	flushTimeout time.Time
}

func (c *Coordinator) runQuery(ctx context.Context, engine *query.Engine, request trace.Query, pending []api.PendingRange) (*trace.Answer, error) {
	plan, err := engine.PlanQuery(request)
	if err != nil {
		return nil, err
	}
	e := &execution{c, engine, plan, pending, time.Now().Add(maxFlushWait)}
	answer, err := e.runAttempts(ctx)
	if api.GetStatusCode(err) == http.StatusServiceUnavailable {
		return nil, query.Refusef("this collector cannot answer now: %v", err)
	} else if err != nil {
		return nil, err
	}
	describeAgents(answer.Missing, e.pending)
	return answer, nil
}

func (e *execution) runAttempts(ctx context.Context) (*trace.Answer, error) {
	session := e.newSession(ctx, e.engine, e.convertPending())
	for restartCount := 0; ; {
		version, holeCount := e.getCoverageVersion(), session.CountHoles()
		answer, err := e.runAttempt(ctx, session)
		needed, isPending := errors.AsType[*query.PendingError](err)
		_, isViolation := errors.AsType[*check.Violation](err)
		switch {
		case isPending:
			if session.HasClosingGaps() {
				// Each upload would discard this work again, so the next attempt is the last.
				wait.Sleep(ctx, min(time.Until(e.flushTimeout), time.Duration(e.getHorizon()-needed.End+timeline.TileLength)))
			}
			if session, err = e.waitForArrival(ctx, needed); err != nil {
				return nil, err
			}
			continue
		case err != nil && !isViolation:
			return nil, err
		case e.getCoverageVersion() != version || e.hasClosedHole(ctx, session):
			if err == nil && !e.canRestart(ctx, restartCount) && e.getCoverageVersion() == version {
				return answer, nil
			}
			e.pending = e.listPending(ctx, 0)
			session = e.newSession(ctx, e.engine, e.convertPending())
		case isViolation && session.CountHoles() != holeCount: // the session now lacks those holes from the start
		default:
			return answer, err
		}
		if restartCount == maxRestarts {
			return nil, errUnstableCoverage
		}
		restartCount++
		e.metrics.restarts.Inc()
	}
}

// canRestart reports whether a valid partial answer may be discarded for a better one.
func (e *execution) canRestart(ctx context.Context, restartCount int) bool {
	deadline, _ := ctx.Deadline()
	return restartCount < maxRestarts && time.Until(deadline) > queryTimeout/2
}

func (e *execution) runAttempt(ctx context.Context, session *query.Session) (*trace.Answer, error) {
	ticket := e.admission.newTicket(len(e.node.LiveMembers()))
	defer ticket.release()
	timer, phase := e.metrics.startPhaseTimer(), "selection"
	defer func() { timer.finishPhase(phase) }()
	admitCost := func(ctx context.Context, cost query.Cost) error {
		timer.finishPhase(phase)
		defer timer.finishPhase("admission")
		if cost.IsSelected {
			phase = "traces"
		}
		return ticket.admitCost(ctx, cost)
	}
	return session.ExecutePlan(ctx, e.plan, query.Limits{MaxTileCount: ticket.maxTileCount, MaxSelectedCount: query.MaxSelected, Admit: admitCost})
}

func (e *execution) convertPending() []query.PendingRange {
	return convertPending(e.engine, e.pending, awaitLimits{time.Until(e.flushTimeout), e.getHorizon()})
}

func (e *execution) getHorizon() int64 { return e.plan.Window().End + int64(maxFlushWait) }

func (e *execution) getCoverageVersion() uint64 {
	window := e.plan.Window()
	return e.node.GetCoverageVersion(timeline.Range{Start: window.Start - maxTraceReach, End: max(window.End, window.End+maxTraceReach)})
}

func (e *execution) hasClosedHole(ctx context.Context, session *query.Session) bool {
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	return session.HasClosedHole(ctx)
}

// waitForArrival returns a new session once needed has arrived, or is no longer worth waiting for.
func (e *execution) waitForArrival(ctx context.Context, needed *query.PendingError) (*query.Session, error) {
	defer e.metrics.startPhaseTimer().finishPhase("agents")
	for wait.Sleep(ctx, pollInterval) {
		e.pending = e.listPending(ctx, pollInterval/2)
		if session := e.newSession(ctx, e.engine, e.convertPending()); !session.IsAwaited(needed) {
			return session, nil
		}
	}
	return nil, context.Cause(ctx)
}
