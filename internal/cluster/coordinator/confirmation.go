package coordinator

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

// maxPendingAge is the age up to which a query starts under earlier watermarks, while it confirms them.
const maxPendingAge = time.Second

// confirmation proves that the catalog is current, and lists the ranges that no agent had delivered at its start. Its
// other fields may be read once done is closed.
type confirmation struct {
	done    chan struct{}
	pending []api.PendingRange
	err     error // a query.Refusal
}

// startConfirmation calls onFailure if the catalog cannot be confirmed.
func (c *Coordinator) startConfirmation(ctx context.Context, onFailure func(error)) *confirmation {
	started := &confirmation{done: make(chan struct{})}
	generation, listed := c.node.CoverageGeneration(), make(chan []api.PendingRange, 1)
	go func() { listed <- c.listPending(ctx, 0) }()
	go func() {
		defer close(started.done)
		if err := c.node.SyncCatalog(ctx); err != nil {
			started.err = query.Refusef("this collector cannot confirm that its catalog is current: %v", err)
			onFailure(started.err)
			return
		}
		started.pending = <-listed
		if c.node.CoverageGeneration() != generation {
			started.pending = c.listPending(ctx, 0)
		}
	}()
	return started
}

// answerLocally returns the result of answerQuery. Under overload it refuses before any work, the confirmation included.
func (e *execution) answerLocally(ctx context.Context) (response api.Response, err error) {
	defer panics.Recover(&err)
	if err := e.admission.checkOverload(); err != nil {
		if engine, findErr := e.FindEngine(e.modelVersion, e.start); findErr == nil {
			e.selectedEngine.Store(engine)
		}
		return response, err
	}
	if response.Answer, err = e.answerQuery(ctx); err != nil {
		return api.Response{}, cmp.Or(context.Cause(ctx), err)
	}
	if hasOmissions(response.Answer) {
		response.Answer = e.expandAnswer(ctx, response.Answer)
	}
	if hasOmissions(response.Answer) {
		e.metrics.reduced.Inc()
	}
	e.metrics.recordSteps(response.Answer)
	return response, nil
}

// answerQuery answers by a catalog and by watermarks that are provably current. The proof takes a round trip to the
// other collectors and nearly always changes nothing, so the first attempt runs meanwhile.
func (e *execution) answerQuery(ctx context.Context) (*trace.Answer, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	latest, proof := e.latestPending.Load(), e.startConfirmation(ctx, cancel)
	var early *earlyAttempt
	if latest != nil && time.Since(latest.listedAt) < maxPendingAge && e.selectEngine() == nil {
		e.pending = latest.ranges
		early = e.runEarlyAttempt(ctx)
	}
	timer := e.metrics.startPhaseTimer()
	<-proof.done
	timer.finishPhase("catalog")
	if proof.err != nil {
		return nil, proof.err
	}
	if err := e.selectEngine(); err != nil {
		return nil, err
	}
	e.pending = proof.pending
	answer, err := e.finishAttempts(ctx, early)
	if err == nil && e.modelVersion == "" && e.start > e.beganAt.Add(-maxClockOffset).UnixNano() {
		answer, err = e.repeatAfterPublication(ctx, answer)
	}
	if e.request.Trace != "" && e.modelVersion == "" && isUndecoded(answer, err) {
		answer, err = e.openUnderOtherModels(ctx, answer, err)
	}
	if api.GetStatusCode(err) == http.StatusServiceUnavailable {
		return nil, query.Refusef("this collector cannot answer now: %v", err)
	} else if err != nil {
		return nil, err
	}
	answer.Missing = describeAgents(answer.Missing, e.pending)
	return answer, nil
}

// maxClockOffset is how far this collector's clock may be ahead of the time that the leader gives a publication.
const maxClockOffset = 500 * time.Millisecond

// repeatAfterPublication returns answer, unless a model has been published for its time while the query waited for agents.
func (e *execution) repeatAfterPublication(ctx context.Context, answer *trace.Answer) (*trace.Answer, error) {
	if err := e.node.SyncCatalog(ctx); err != nil {
		return nil, query.Refusef("this collector cannot confirm that its catalog is current: %v", err)
	}
	previous := e.engine.ModelVersion()
	if err := e.selectEngine(); err != nil || e.engine.ModelVersion() == previous {
		return answer, err
	}
	return e.finishAttempts(ctx, nil)
}

// earlyAttempt is an attempt that started before the confirmation.
type earlyAttempt struct {
	attempt
	pending []api.PendingRange
}

func (e *execution) runEarlyAttempt(ctx context.Context) *earlyAttempt {
	return &earlyAttempt{e.runAttempt(ctx, e.replaceSession(ctx)), e.pending}
}

// finishAttempts continues from early, if the confirmed state would have given the same result. early may be nil.
func (e *execution) finishAttempts(ctx context.Context, early *earlyAttempt) (*trace.Answer, error) {
	if early != nil && early.session.Engine() == e.engine && early.version == e.getCoverageVersion() {
		_, isRefusal := errors.AsType[*query.Refusal](early.err)
		isCurrent := early.err == nil && haveEqualWatermarks(early.answer.Missing, early.pending, e.pending)
		if isRefusal || isCurrent {
			return e.repeatAttempts(ctx, early.attempt)
		}
	}
	return e.repeatAttempts(ctx, e.runAttempt(ctx, e.replaceSession(ctx)))
}
